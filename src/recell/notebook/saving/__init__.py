"""Publishing executed cells, committing checkpoints and discarding saved results."""
