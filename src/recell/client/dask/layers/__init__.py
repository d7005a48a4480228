"""Saves Dask arrays as Merkle graphs of layers, so that a cell pays only for the layers that it adds.

Start at segments.py.
"""
