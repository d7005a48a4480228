"""Concurrent garbage collection across the store nodes."""
