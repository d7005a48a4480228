"""Translates Dask graphs into nodes that have no keys, and estimates what each one costs."""
