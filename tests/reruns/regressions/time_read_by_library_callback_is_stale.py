"""A cell is restored although a modification time that it read through a library has changed.

Promise: BRIEF-3.
Trigger: `Series.map` calls the function of an unaudited library. The control calls it directly.
Cause: `is_unaudited_call` counts a library as a part of any audited one below it on the stack.
"""

from tests.support.scenarios.reference import SLEEP, Run, compare_with_reference, install_library
from tests.support.scenarios.script import IS_CONTROL

CALL = (
    "catalog.get_time('data.csv')" if IS_CONTROL else "pandas.Series(['data.csv']).map(catalog.get_time)[0]"
)
RUN = Run(["import time, pandas, catalog", f"version = {CALL}{SLEEP}", "print(version)"])
compare_with_reference(
    install_library("catalog", "import os\ndef get_time(path): return os.path.getmtime(path)"),
    "touch -d @1000 data.csv",
    RUN,
    "touch -d @2000 data.csv",
    RUN,
)
