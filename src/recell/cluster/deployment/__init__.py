"""Cluster directories: their files, credentials and node processes."""
