"""Observing which libraries a cell imports, uses and changes. Nothing here writes to a library."""
