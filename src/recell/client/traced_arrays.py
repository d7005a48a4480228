"""Checks the reads of an unchunked xarray variable from `load_checkpoint` whose backend cannot check them.

Such a backend may open any file, as kerchunk and rasterio do. So each read is a task.
"""

import operator
from typing import Any

from xarray.backends.common import BackendArray

from recell.client.observed_reads import call_checked
from recell.client.recorded_files import RecordedFiles


class TracedArray(BackendArray):
    def __init__(self, source: Any, files: RecordedFiles) -> None:
        self.source, self.files = source, files
        self.shape, self.dtype = source.shape, source.dtype

    def __getitem__(self, key: Any) -> Any:
        return call_checked(self.files, operator.getitem, self.source, key)
