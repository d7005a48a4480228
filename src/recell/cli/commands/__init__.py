"""Subcommands. Module `name` (or `name_`, for a keyword) defines `recell name` as `command`."""
