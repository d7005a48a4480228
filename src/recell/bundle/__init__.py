"""Export and import of checkpoints."""
