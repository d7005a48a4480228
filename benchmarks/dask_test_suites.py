"""Runs the array, bag and delayed tests that ship with Dask, with recell as the default scheduler.

Failing tests are run again on Dask's own scheduler, to tell apart those that fail without recell.
Arguments replace the default test packages and go to pytest.
"""

import os
import subprocess
import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

from benchmarks.harness import print_record, start_cluster

TEST_PACKAGES = ["dask.array.tests", "dask.bag.tests", "dask.tests.test_delayed"]
# The `assert_eq` helpers ignore the configured scheduler and default to "sync".
_PLUGIN_SOURCE = """
import dask.array.utils, dask.bag.utils, recell
dask.config.set(scheduler=recell.dask_get)
for helper in (dask.array.utils.assert_eq, dask.bag.utils.assert_eq):
    assert helper.__defaults__[-1] == "sync"
    helper.__defaults__ = (*helper.__defaults__[:-1], recell.dask_get)
"""


def run_tests(directory: Path, *options: str) -> dict[str, str]:
    """Return the outcome of each test by name."""
    command = [sys.executable, "-m", "pytest", "-q", "-n", "8", "--timeout=120", "--tb=short"]
    command += ["--disable-warnings", "-m", "not slow and not network and not gpu", "--junitxml=report.xml"]
    environment = {
        **os.environ,
        "RECELL_CLUSTER": str(directory / "cluster" / "cluster.toml"),
        "RECELL_HOME": str(directory / "home"),
    }
    arguments = [*options, "--pyargs", *(sys.argv[1:] or TEST_PACKAGES)]
    subprocess.run([*command, *arguments], cwd=directory, env=environment, stdout=sys.stderr)
    return {
        f"{case.get('classname')}::{case.get('name')}": next(
            (child.tag for child in case if child.tag in ("error", "failure", "skipped")), "passed"
        )
        for case in ElementTree.parse(directory / "report.xml").iter("testcase")
    }


def main() -> None:
    with start_cluster(3, 8) as directory:
        (directory / "recell_scheduler.py").write_text(_PLUGIN_SOURCE)
        outcomes = run_tests(directory, "-p", "recell_scheduler")
        failures = [name for name, outcome in outcomes.items() if outcome in ("error", "failure")]
        reference = run_tests(directory, "--last-failed", "--tb=no") if failures else {}
    print_record(
        "dask_test_suites",
        **Counter(outcomes.values()),
        failing_only_on_recell=[name for name in failures if reference.get(name) == "passed"],
    )


if __name__ == "__main__":
    main()
