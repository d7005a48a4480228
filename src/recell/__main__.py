"""Entry point of `python -m recell`."""

from recell.cli.main import main

main()
