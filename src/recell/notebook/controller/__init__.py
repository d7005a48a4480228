"""The controller: the process of the command `recell run`. It owns the run, and executes no cell."""
