"""Observation of system calls through seccomp user notification (Linux 5.9 or later)."""
