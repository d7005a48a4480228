"""Carries requests to check or hash files (tracing/files/delegation.py) to workers, through the store nodes.

These are not tasks. A task waits for a free slot, and for a batch job if there is no worker, but whoever
sends one of these requests can always do the work itself. So a worker serves them on threads beside its
tasks, and a store node answers at once if it has no worker. Equal requests meet at one store node.
"""
