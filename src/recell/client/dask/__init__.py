"""Runs Dask graphs and `distributed` calls as memoized tasks."""
