"""The present state of files, also on a shared file system. Start at snapshot.py."""
