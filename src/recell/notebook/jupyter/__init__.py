"""The `recell` Jupyter kernel."""
