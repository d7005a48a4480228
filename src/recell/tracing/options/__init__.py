"""Library options: reading and writing them, observing their use, and passing them to tasks."""
