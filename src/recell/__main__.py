"""Entry point of the `recell` command and of `python -m recell`."""

import os
import sys

from recell.notebook.controller.launcher import DESCRIPTORS_VARIABLE, CellProcess, exit_with_controller
from recell.notebook.controller.servers import SERVER_VARIABLE, find_servers, postpone_imports

TYPE_CHECKING = False

if TYPE_CHECKING:
    from recell.notebook.preloading.libraries import PreloadedLibraries


def main() -> None:
    if descriptors := os.environ.pop(DESCRIPTORS_VARIABLE, ""):
        _run_cell_process(list(map(int, descriptors.split())))
        return
    if specification := os.environ.pop(SERVER_VARIABLE, ""):
        _run_preload_server(specification)
        return
    subcommand = _find_subcommand(sys.argv[1:])
    # Restored and executed cells must iterate over a set of strings in the same order.
    if subcommand in ("debug", "plan", "verify") and os.environ.get("PYTHONHASHSEED") != "0":
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], {**os.environ, "PYTHONHASHSEED": "0"})
    process = CellProcess(find_servers(), sys.argv[2:]) if subcommand == "run" else None

    from recell.formats.cyclic_gc import pause_cyclic_gc
    from recell.formats.frame_stack import call_with_large_stack

    with pause_cyclic_gc():
        from recell.cli.main import main as run_command

        if subcommand == "run":
            import recell.cli.commands.run  # noqa: F401
    call_with_large_stack(run_command, obj=process)


def _run_preload_server(specification: str) -> None:
    from recell.formats.cyclic_gc import pause_cyclic_gc
    from recell.formats.frame_stack import call_with_large_stack
    from recell.libraries.thread_spinning import limit_thread_spinning

    postpone_imports(specification)
    limit_thread_spinning()
    with pause_cyclic_gc():
        from recell.notebook.preloading.server import PreloadServer
    _run_cell_process(*call_with_large_stack(PreloadServer(specification).serve_requests))


def _run_cell_process(descriptors: list[int], libraries: "PreloadedLibraries | None" = None) -> None:
    from recell.formats.command_start import record_command_start
    from recell.formats.cyclic_gc import pause_cyclic_gc
    from recell.formats.frame_stack import call_with_large_stack
    from recell.libraries.thread_spinning import limit_thread_spinning

    exit_with_controller(descriptors.pop())
    record_command_start()
    limit_thread_spinning()
    with pause_cyclic_gc():
        from recell.notebook.cell_process import run_cell_process
    call_with_large_stack(run_cell_process, *descriptors, libraries)


def _find_subcommand(arguments: list[str]) -> str:
    """Skip --cluster and its value, without importing click."""
    while arguments and arguments[0].startswith("--cluster"):
        arguments = arguments[1 if "=" in arguments[0] else 2 :]
    return next((argument for argument in arguments if argument != "--"), "")


if __name__ == "__main__":
    main()
