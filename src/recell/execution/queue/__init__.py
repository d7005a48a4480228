"""The state of one store node's task queue, without I/O."""
