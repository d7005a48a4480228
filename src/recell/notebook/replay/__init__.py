"""Deciding which saved cells have to execute again, and executing them without a trace."""
