"""Entry point of the `recell` command and of `python -m recell`."""

import os
import sys

from recell.formats.command_start import record_command_start
from recell.libraries.thread_spinning import limit_thread_spinning


def main() -> None:
    # Restored and executed cells must iterate over a set of strings in the same order.
    subcommand = _find_subcommand(sys.argv[1:])
    if subcommand in ("run", "plan", "verify") and os.environ.get("PYTHONHASHSEED") != "0":
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], {**os.environ, "PYTHONHASHSEED": "0"})
    if subcommand == "run":
        record_command_start()
        limit_thread_spinning()

    from recell.formats.cyclic_gc import pause_cyclic_gc
    from recell.formats.frame_stack import call_with_large_stack

    with pause_cyclic_gc():
        from recell.cli.main import main as run_command

        if subcommand == "run":
            import recell.cli.commands.run  # noqa: F401
    call_with_large_stack(run_command)


def _find_subcommand(arguments: list[str]) -> str:
    """Skip --cluster and its value, without importing click."""
    while arguments and arguments[0].startswith("--cluster"):
        arguments = arguments[1 if "=" in arguments[0] else 2 :]
    return arguments[0] if arguments else ""


if __name__ == "__main__":
    main()
