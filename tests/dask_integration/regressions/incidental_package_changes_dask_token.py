"""Installing xxhash changes `dask.base.tokenize`, and reruns nothing.

Trigger: a cell derives a seed from the token of an array. A stand-in for xxhash is installed between the runs.
Cause: tracing/environment/library_graph.py `_INCIDENTAL_PACKAGES`.
--control installs nothing.
"""

from tests.support.scenarios.reference import Run, compare_with_reference, install_library
from tests.support.scenarios.script import IS_CONTROL

RUN = Run(["import dask.base, numpy as np", "print(int(dask.base.tokenize(np.arange(10)), 16) % 100000)"])
compare_with_reference(
    RUN, "true" if IS_CONTROL else install_library("xxhash", "from hashlib import md5 as xxh64"), RUN
)
