"""Finds and runs the steps of a graph that need the client process."""
