"""Lets a graph stop at the newest layer whose blocks are saved. Start at records.py."""
