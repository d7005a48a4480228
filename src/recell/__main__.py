"""Entry point of the `recell` command and of `python -m recell`."""

import os
import sys


def main() -> None:
    # Restored and executed cells must iterate over a set of strings in the same order.
    if sys.argv[1:2] in (["run"], ["plan"]) and os.environ.get("PYTHONHASHSEED") != "0":
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], {**os.environ, "PYTHONHASHSEED": "0"})

    from recell.cli.main import main as run_command

    run_command()


if __name__ == "__main__":
    main()
