"""A pytest plugin that runs each script in a `regressions` directory. tests/README.md has their format."""

import importlib.metadata
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from packaging.requirements import Requirement

from tests.support.scenarios.script import BUG_STATUS

REPOSITORY = Path(__file__).parents[3]
SCRIPT_TIMEOUT = 900
TEST_TIMEOUT = SCRIPT_TIMEOUT + 120
# The programs that each feature needs. All features need root.
PROGRAMS_BY_FEATURE = {
    "accounts": ["setpriv"],
    "faults": ["unshare", "ip", "nft", "etcd", "strace"],
    "mounts": ["unshare", "mount"],
    "slurm": ["unshare", "ip", "munged", "slurmctld", "slurmd", "sbatch"],
}


class BugReproducedError(Exception):
    """The script reached its comparison, and the outcome was wrong."""


def run_script(path: Path, arguments: list[str], log_path: Path) -> None:
    """Raise BugReproducedError if the bug shows, and fail in another way if the script's set-up fails."""
    module_name = ".".join(path.relative_to(REPOSITORY).with_suffix("").parts)
    environment = {
        **os.environ,
        "PATH": os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]]),
        "AWS_EC2_METADATA_DISABLED": "true",
    }
    # SIGINT lets the script stop its cluster. A pipe would stay open in the daemons that the script starts.
    timeout_command = ["timeout", "--signal=INT", "--kill-after=60", str(SCRIPT_TIMEOUT)]
    is_exclusive = read_directive(path.read_text(), "memory")
    lock_command = ["flock", "--close", __file__] if is_exclusive else []
    with log_path.open("w") as log:
        status = subprocess.call(
            [*lock_command, *timeout_command, sys.executable, "-u", "-m", module_name, *arguments],
            cwd=REPOSITORY,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=subprocess.STDOUT,
        )
    __tracebackhide__ = True
    lines = log_path.read_text(errors="replace").splitlines()
    print(f"$ python -m {module_name}", *arguments)
    print(*lines, sep="\n")
    outcomes = [line for line in lines if line.startswith(("expected: ", "actual: "))]
    if outcomes and status == BUG_STATUS:
        raise BugReproducedError("; ".join(outcomes[-2:]))
    if status or not outcomes:
        pytest.fail(f"The set-up of {path.name} failed with status {status}", pytrace=False)


def describe_unmet_requirement(name: str) -> str | None:
    """`name` is a key of PROGRAMS_BY_FEATURE, or a package with an optional version specifier."""
    if name == "history":
        process = subprocess.run(["git", "cat-file", "-e", "5e4fb11e"], cwd=REPOSITORY, capture_output=True)
        return "needs the history of the repository" if process.returncode else None
    if name == "pidfd":
        version = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
        return None if sys.platform == "linux" and version >= (6, 15) else "needs Linux 6.15"
    if name not in PROGRAMS_BY_FEATURE:
        requirement = Requirement(name)
        distributions = importlib.metadata.distributions(name=requirement.name)
        return (
            None if any(item.version in requirement.specifier for item in distributions) else f"needs {name}"
        )
    if os.geteuid():
        return "needs root"
    if missing_programs := [program for program in PROGRAMS_BY_FEATURE[name] if not shutil.which(program)]:
        return f"needs {', '.join(missing_programs)}"
    paths = [Path(sys.prefix), Path(sys.base_prefix), REPOSITORY]
    if name == "accounts" and not all(
        item.stat().st_mode & 0o001 for path in paths for item in (path, *path.parents)
    ):
        return "other accounts cannot read this Python environment"
    return None


def read_directive(source: str, name: str) -> list[str]:
    match = re.search(rf"^# {name}: (.*)$", source, re.MULTILINE)
    return match[1].split() if match else []


class ScriptModule(pytest.Module):
    """Has a test for each case of the script, which it does not import."""

    def _getobj(self):
        return sys.modules[__name__]

    def collect(self):
        source = self.path.read_text()
        requirements = read_directive(source, "requires")
        self.add_marker(pytest.mark.timeout(TEST_TIMEOUT))
        for name in read_directive(source, "marks"):
            self.add_marker(name)
        for name in requirements:
            if "<" in name:
                self.add_marker("libraries")
            elif name == "accounts" or name not in ("history", "pidfd", *PROGRAMS_BY_FEATURE):
                self.add_marker("full_environment")
        for case in read_directive(source, "cases") or ["default"]:
            yield pytest.Function.from_parent(self, name=case, callobj=self._create_test(case, requirements))

    def _create_test(self, case, requirements):
        def test_script(tmp_path_factory):
            for reason in filter(None, map(describe_unmet_requirement, requirements)):
                pytest.skip(reason)
            log_path = tmp_path_factory.mktemp("script") / "output.log"
            run_script(self.path, [] if case == "default" else [case], log_path)

        return test_script


@pytest.hookimpl(tryfirst=True)
def pytest_pycollect_makemodule(module_path, parent):
    if module_path.parent.name == "regressions":
        return ScriptModule.from_parent(parent, path=module_path)
    return None
