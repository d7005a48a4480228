"""Capturing a client's view of files and the environment, and adopting it in a task child."""

import os
import re
import time

from recell.formats.digest import Digest, hash_parts
from recell.formats.errors import InvalidInputError
from recell.formats.trace import View
from recell.tracing.environment.script_arguments import adopt_arguments, capture_arguments
from recell.tracing.environment.variables import copy_environ, is_host_variable
from recell.tracing.locations.paths import is_utf8, name_working_directory
from recell.tracing.options.configuration import capture_configuration
from recell.tracing.options.error_modes import encode_error_modes
from recell.tracing.outputs.accounts import UNREACHABLE_ROOT_NAME, capture_account
from recell.tracing.scope import state, suspend_tracing

# Part of every fingerprint, so that a task that uses only numpy needs no observations.
IMPLICIT_VARIABLES = ("TZ", "NPY_PROMOTION_STATE")

_ROOT_NAME = re.compile(r"\w[\w.-]*")


def capture_view(directory: str | os.PathLike[str]) -> View:
    """Return this process's present view, for a notebook or script in `directory`.

    Raises InvalidInputError if RECELL_DATA_ROOTS is malformed.
    """
    with suspend_tracing():
        environ = {name: value for name, value in copy_environ().items() if is_utf8(name + value)}
        directory = os.path.realpath(directory)
        ignored_paths = environ.get("RECELL_IGNORE_PATHS", "").split(":")
        return View(
            directory=directory,
            # A task in a substitute (see `enter_working_directory`) gives its nested tasks the real path.
            working_directory=os.getcwd().rpartition(UNREACHABLE_ROOT_NAME)[2],
            roots=_parse_roots(environ.get("RECELL_DATA_ROOTS", ""), directory),
            ignored_paths=[_make_absolute(path, directory) for path in ignored_paths if path.strip()],
            immutable_url_prefixes=environ.get("RECELL_IMMUTABLE_URLS", "").replace(",", " ").split(),
            environ=environ | capture_arguments(),
            replaced_variables=dict(state.replaced_variables),
            account=capture_account(),
            sandbox=state.sandbox,
            url_context=state.url_context,
            abandoned_files=state.abandoned_files,
            assumed_entries=state.assumed_entries,
            configuration=capture_configuration(),
        )


def apply_environment(view: View) -> None:
    """Adopt the arguments and environment variables of `view`, except host variables."""
    with suspend_tracing():
        for name in os.environ.keys() - view.environ.keys():
            if not is_host_variable(name) and state.replaced_variables.get(name, "") is not None:
                del os.environ[name]
        changed = view.environ.items() - os.environ.items()
        os.environ.update({name: value for name, value in changed if not is_host_variable(name)})
        time.tzset()
        adopt_arguments(view.environ)


def enter_working_directory(view: View, scratch_directory: str) -> bool:
    """Enter the directory that the path `view.working_directory` names at present.

    Return False if this process cannot enter that directory. It is then in an empty substitute below
    `scratch_directory`, where the tracer recognizes every path that was meant for the real one.
    """
    with suspend_tracing():
        try:
            os.chdir(view.working_directory)
        except OSError:
            substitute = scratch_directory + UNREACHABLE_ROOT_NAME + view.working_directory
            os.makedirs(substitute, exist_ok=True)
            os.chdir(substitute)
            return False
        return True


def hash_settings(view: View) -> Digest:
    """Return the digest of the settings that work uses with no observable access."""
    values = (view.environ.get(name, "").encode() for name in IMPLICIT_VARIABLES)
    modes = [encode_error_modes(view.error_modes)] if view.error_modes else []
    return hash_parts(*values, *modes, os.fsencode(name_working_directory(view)))


def _parse_roots(text: str, directory: str) -> dict[str, str]:
    roots: dict[str, str] = {}
    for pair in filter(str.strip, text.split(":")):
        name, _, path = (part.strip() for part in pair.partition("="))
        if not path or not _ROOT_NAME.fullmatch(name):
            raise InvalidInputError(f"RECELL_DATA_ROOTS has the entry {pair!r}; expected name=/path")
        if name in roots:
            raise InvalidInputError(f"RECELL_DATA_ROOTS defines the root {name!r} twice")
        roots[name] = _make_absolute(path, directory)
    return roots


def _make_absolute(path: str, directory: str) -> str:
    return os.path.normpath(os.path.join(directory, os.path.expanduser(path.strip())))
