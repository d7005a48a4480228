"""Coordination, placement, replication, garbage collection and the store client."""
