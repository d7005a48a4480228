"""The `recell` command, with one module per subcommand."""
