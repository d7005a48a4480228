"""Runs each notebook in cases/*.toml before and after an edit, and compares it with a fresh run.

In every string, `<<old|new>>` stands for the text before and after the edit, `AUTHOR_DIRECTORY` for the
directory of the first run, and `ROOT_DIRECTORY` for its parent. The keys of a case are:

    cells        the sources
    files        text by relative path
    environment  environment variables
    prepare      Python source that runs in the directory before the first run, and again if edited
    verify       Python source that runs in the directory after each run
    colleague    whether the second run is another user's, in a copy of the directory
    own_cluster  whether to start a cluster whose worker also has the files in site-packages
    subdirectory where in that directory the notebook is
    executed     the cells that the second run executes, if that matters
    replayed     the cells that it then replays
    task_count   the number of COUNT calls in the second run, if that matters
    requires     modules and programs without which the case is skipped
    known_defect why the case is expected to fail
"""

import functools
import importlib.util
import os
import re
import shutil
import tomllib
from pathlib import Path

import pytest

from tests.support.notebooks import Project

EDIT = re.compile(r"<<(.*?)\|(.*?)>>", re.DOTALL)


def is_installed(name):
    return importlib.util.find_spec(name) or shutil.which(name)


def load_cases():
    for path in sorted(Path(__file__).with_name("cases").glob("*.toml")):
        for name, case in tomllib.loads(path.read_text()).items():
            missing = [module for module in case.get("requires", ()) if not is_installed(module)]
            marks = [pytest.mark.skipif(bool(missing), reason=f"{missing} not installed")]
            if "requires" in case:
                marks.append(pytest.mark.optional_libraries)
            if "known_defect" in case:
                marks.append(pytest.mark.xfail(reason=case["known_defect"]))
            yield pytest.param(case, id=f"{path.stem}-{name}", marks=marks)


def expand_version(project, is_edited, text):
    text = text.replace("AUTHOR_DIRECTORY", "ROOT_DIRECTORY/project")
    return EDIT.sub(lambda match: match[1 + is_edited], text).replace("ROOT_DIRECTORY", str(project.root))


def prepare_version(project, case, is_edited):
    """Write the files and set the environment variables of `case`, and return its cells."""
    expand_text = functools.partial(expand_version, project, is_edited)

    def needs_applying(text):
        return text is not None and (not is_edited or EDIT.search(text))

    project.environment |= {name: expand_text(text) for name, text in case.get("environment", {}).items()}
    if any(path.startswith("site-packages/") for path in case.get("files", ())):
        directories = [str(project.directory / "site-packages"), os.environ.get("PYTHONPATH")]
        project.environment["PYTHONPATH"] = os.pathsep.join(filter(None, directories))
    for path, text in case.get("files", {}).items():
        if needs_applying(text):
            project.write_file(path, expand_text(text))
    if needs_applying(case.get("prepare")):
        project.run_python("-c", expand_text(case["prepare"]))
    return list(map(expand_text, case["cells"]))


def check_version(project, case, is_edited):
    cells = prepare_version(project, case, is_edited)
    # The fresh run's copy must have the same sibling directories.
    root, project.root = project.root, project.directory.parent
    result = project.check(cells, case.get("executed") if is_edited else None, case.get("replayed", ()))
    project.root = root
    if "verify" in case:
        project.run_python("-c", expand_version(project, is_edited, case["verify"]))
    return result


def copy_project(project, case):
    if "subdirectory" in case:
        shutil.copytree(project.root / "project", project.root / "colleague", symlinks=True)
    return project.copy_for_colleague(f"colleague/{case.get('subdirectory', '')}")


@pytest.mark.parametrize("case", list(load_cases()))
def test_edited_notebook_equals_fresh_run(cluster, tmp_path, create_cluster, monkeypatch, case):
    if case.get("own_cluster"):
        (site_directory := tmp_path / "project/site-packages").mkdir(parents=True)
        monkeypatch.setenv("PYTHONPATH", str(site_directory), prepend=os.pathsep)
        monkeypatch.setenv("RECELL_CLUSTER", str(create_cluster(stores=1, workers=1).cluster_file))
    project = Project(tmp_path, f"project/{case.get('subdirectory', '')}")
    check_version(project, case, is_edited=False)
    result = check_version(copy_project(project, case) if case.get("colleague") else project, case, True)
    if "task_count" in case:
        assert result.counts.total() == case["task_count"]
