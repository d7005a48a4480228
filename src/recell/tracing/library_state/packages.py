"""An alias of `recell.libraries.packages`."""

from recell.libraries.packages import *  # noqa: F403
