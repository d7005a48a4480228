"""Every installed audited package has been classified: each mutated datum and each native setter."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from recell.libraries.packages import AUDITED_PACKAGES, ENGINE_PACKAGES
from tests.audit.mutation_sites import EXCLUDED_MODULE, iterate_mutation_sites

PART_COUNT = 6
PACKAGES = sorted(name for name in AUDITED_PACKAGES - ENGINE_PACKAGES if not EXCLUDED_MODULE.search(name))
LIBRARY = """
import math
_gain, _table, _log, CONSTANTS = 1, {}, [], [1]
class Probe:
    kinds, count = [], 0
    def __init__(self):
        self.items = []
        self.items.append(CONSTANTS[0])
        self.kinds.append(1)
        type(self).count += 1
def calibrate(gain, _log):
    global _gain
    table = _table
    _gain = table['gain'] = math.gain = gain
    _log.append(gain)
"""


def test_audit_finds_each_kind_of_mutation(tmp_path, monkeypatch):
    (tmp_path / "audited_sensors.py").write_text(LIBRARY)
    monkeypatch.syspath_prepend(tmp_path)
    names = {site.name for site in iterate_mutation_sites("audited_sensors")}
    del sys.modules["audited_sensors"]
    assert names == {"_gain", "_table", "count", "gain", "kinds"}


@pytest.mark.optional_libraries
@pytest.mark.parametrize("part_index", range(PART_COUNT))
def test_audited_packages_have_no_unclassified_state(tmp_path, part_index):
    search_path = [str(Path(__file__).parents[2]), os.environ.get("PYTHONPATH", "")]
    process = subprocess.run(
        [sys.executable, "-m", "tests.audit", *PACKAGES[part_index::PART_COUNT]],
        cwd=tmp_path,
        env=os.environ | {"HOME": str(tmp_path), "PYTHONPATH": os.pathsep.join(filter(None, search_path))},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        text=True,
        check=True,
    )
    assert [line for line in process.stdout.splitlines() if line.startswith("unclassified")] == []
