"""Digests, Merkle trees, versioned records and errors."""
