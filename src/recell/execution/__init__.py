"""Task queues, claims and the worker."""
