"""The host, the account and the notebook's directories, as inputs."""

import os
import posix

from recell.formats.digest import hash_parts
from recell.formats.trace import Observation, ObservationKind, View
from recell.tracing.locations.paths import NOTEBOOK_ROOT, name_working_directory

HOST_NAME = "host name"
USER_ID = "user id"
WORKING_DIRECTORY = "working directory"
# Is followed by a path that is relative to the notebook's directory.
DIRECTORY_NAME = "name of the directory "


def observe_identity(subject: str, view: View) -> Observation:
    if subject == WORKING_DIRECTORY:
        value = name_working_directory(view)
    elif subject.startswith(DIRECTORY_NAME):
        value = os.path.basename(os.path.normpath(f"{view.directory}/{subject.removeprefix(DIRECTORY_NAME)}"))
    else:
        value = posix.uname().nodename if subject == HOST_NAME else str(posix.getuid())
    return Observation(ObservationKind.IDENTITY, subject, hash_parts(os.fsencode(value)))


def hash_location(view: View, root: str) -> bytes:
    """Return the state of a LOCATION observation of the root named `root`."""
    return hash_parts(os.fsencode(view.directory if root == NOTEBOOK_ROOT else view.roots.get(root, "")))
