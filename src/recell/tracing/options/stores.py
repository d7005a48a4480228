"""An alias of `recell.libraries.option_stores`."""

from recell.libraries.option_stores import *  # noqa: F403
