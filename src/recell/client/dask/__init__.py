"""Runs Dask graphs as memoized tasks. Start at evaluation.py.

Saved values and task fingerprints name the modules at this level, so they cannot move.
"""
