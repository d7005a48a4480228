"""Creates arrays with Zarr 3 or Zarr 2."""

import pytest
import zarr


def create_array(store, **options):
    """Call `zarr.create_array`. Under Zarr 2, skip the test if `options` ask for shards."""
    if hasattr(zarr, "create_array"):
        return zarr.create_array(store, **options)
    if "shards" in options:
        pytest.skip("Zarr 2 has no shards")
    options.pop("zarr_format", None)
    options["compressor"] = options.pop("compressors", "default")
    return (zarr.array if "data" in options else zarr.create)(store=store, **options)
