"""An alias of `recell.libraries.import_hooks`."""

from recell.libraries.import_hooks import *  # noqa: F403
