"""A text table in a library's directory under ~/.cache is no input, even if the cell opens it by name.

Trigger: a newer download replaces ~/.cache/pooch/co2_mm_mlo.txt, which a cell reads with `numpy.loadtxt`.
Cause: tracing/recording/policy.py `PathPolicy._is_application_state` tracks only the suffixes of `_DATA_SUFFIX` there.
--control names the file co2_mm_mlo.csv.
"""

# requires: pooch

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

PATH = "~/.cache/pooch/co2_mm_mlo" + (".csv" if IS_CONTROL else ".txt")
RUN = Run(["import os, numpy as np", f"print(np.loadtxt(os.path.expanduser({PATH!r})).max())"])
compare_with_reference(
    f"python -c 'import pooch'; mkdir -p ~/.cache/pooch; seq 419 421 > {PATH}",
    RUN,
    f"seq 419 424 > {PATH}",
    RUN,
)
