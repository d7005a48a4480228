"""Data that an installed library keeps behind its own file descriptor is stale.

Trigger: a library (written for this case) keeps a value in an unnamed temporary file. A cell of over 1 s stores it
and is   edited; the cell that reads it is restored.
Cause: notebook/replay/lineage.py `classify_usage` chains only cheap users. `has_written_descriptor` is known, but
  notebook/libraries/cell_libraries.py `_find_usage` uses it only for random fits.
--control makes the cell cheap.
"""

from harness import IS_CONTROL, SLEEP, Run, compare_with_reference, install_library

LIBRARY = """
import os
_descriptor = os.memfd_create("spool")
def store_value(value): os.pwrite(_descriptor, bytes([value]), 0)
def load_value(): return os.pread(_descriptor, 1, 0)[0]
"""
compare_with_reference(
    install_library("spool", LIBRARY),
    *(
        Run(
            [
                "import spool, time",
                f"spool.store_value({value})" + ("" if IS_CONTROL else SLEEP),
                "print(spool.load_value())",
            ]
        )
        for value in (1, 2)
    ),
)
