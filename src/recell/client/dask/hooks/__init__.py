"""Adapts the interfaces of Dask, distributed and xarray that do not go through a scheduler."""
