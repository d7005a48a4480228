"""Describes the script or notebook that this process runs, so that `recell debug` can run it again."""

import os
import sys

import msgspec

from recell.execution.messages import CallSource
from recell.formats.initial_directory import INITIAL_DIRECTORY

# The socket of a `recell debug` that has started this process, and waits for one of its calls.
HANDOVER_VARIABLE = "RECELL_DEBUG_SOCKET"


class Program(msgspec.Struct, frozen=True):
    """`arguments` are those of the Python `executable`, which starts in `directory`.

    A script's own arguments may be secrets, so it has only their `script_argument_count`.
    `notebook` is the document that `recell run` takes in place of the file.
    """

    executable: str
    directory: str
    arguments: list[str]
    script_argument_count: int = 0
    notebook: bytes = b""


def create_debug_source(source: CallSource) -> CallSource:
    """Return the source under which profiles and logs show the tasks that `recell debug` submits."""
    return CallSource(f"{source.name}-debug", source.run_id, source.cell_index)


def describe_script() -> Program | None:
    """Return None unless the command line names the main module, as in an interactive interpreter."""
    main = sys.modules.get("__main__")
    if not os.path.isfile(path := getattr(main, "__file__", None) or ""):
        return None
    specification, command = getattr(main, "__spec__", None), sys.orig_argv
    module_name = specification.name.removesuffix(".__main__") if specification else None
    for index, item in enumerate(command[1:], 1):
        if item == module_name:
            return Program(
                sys.executable, INITIAL_DIRECTORY, command[1 : index + 1], len(command) - index - 1
            )
        if item == path or path.endswith("/" + item):  # `path` is the initial directory, joined with `item`.
            directory = path.removesuffix(item) or INITIAL_DIRECTORY
            return Program(sys.executable, directory, command[1 : index + 1], len(command) - index - 1)
    return None


def describe_notebook(directory: str, path: str, notebook: bytes, options: list[str]) -> Program:
    """`options` are those of `recell run`, and `directory` is that of the file at `path`.

    The run starts in the directory of `recell debug`, to which that shell's variables may be relative.
    """
    arguments = ["-P", "-m", "recell", "run", os.path.join(directory, os.path.basename(path)), *options]
    return Program(sys.executable, os.curdir, arguments, notebook=notebook)
