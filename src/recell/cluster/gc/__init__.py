"""Garbage collection, fsck and usage accounting: distributed traversals of the whole store."""
