"""Observes user code that asks for the host or the user, as it does to choose a data directory."""

import functools
from typing import Any

from recell.tracing.hooks.callers import is_user_call
from recell.tracing.hooks.patching import Function, wrap_function
from recell.tracing.observations.identity import HOST_NAME, USER_ID
from recell.tracing.recording.access_log import NoteKind
from recell.tracing.scope import add_note, is_recording, state

_LOGIN_VARIABLES = ("LOGNAME", "USER", "LNAME", "USERNAME")
_FUNCTIONS = {
    HOST_NAME: ("socket.gethostname", "socket.getfqdn", "platform.node", "platform.uname", "os.uname"),
    USER_ID: ("os.getuid", "os.geteuid", "os.getlogin", "getpass.getuser"),
}


def install_identity_hooks() -> None:
    for subject, names in _FUNCTIONS.items():
        for name in names:
            module_name, _, function_name = name.partition(".")
            variables = _LOGIN_VARIABLES if module_name == "getpass" else ()
            wrap_function(module_name, function_name, functools.partial(_get_identity, subject, variables))


def _get_identity(
    subject: str, variables: tuple[str, ...], original: Function, /, *args: Any, **kwargs: Any
) -> Any:
    if is_recording() and is_user_call(()):
        for name in variables:
            add_note(NoteKind.VARIABLE, name)
        # A task may run on any worker, so its host and account are nondeterministic, not inputs.
        if not state.staging_directory:
            add_note(NoteKind.IDENTITY, subject)
    return original(*args, **kwargs)
