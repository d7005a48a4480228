"""One node's packs and index on disk."""
