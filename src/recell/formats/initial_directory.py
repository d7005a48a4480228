"""The working directory at a script's `import recell`, or else at the first import of this module."""

import os

try:
    INITIAL_DIRECTORY = os.getcwd()
except OSError:  # It was removed.
    INITIAL_DIRECTORY = ""
