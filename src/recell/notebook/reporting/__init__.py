"""What a user is told about runs, cells and checkpoints."""
