"""Observing the state that installed libraries keep in memory. See journal/library-state.md."""
