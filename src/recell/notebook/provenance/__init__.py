"""Answers from the committed checkpoints which work wrote or read a file (journal/provenance.md)."""
