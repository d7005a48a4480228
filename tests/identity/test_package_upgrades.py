"""An upgrade reruns the work that used a package, however it is installed and reached."""

import shutil
import zipfile

import pytest

from tests.support.notebooks import Project
from tests.support.serialization import install_library


def write_files(directory, files):
    for name, text in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)


def install_in_other_environment(site_directory, version):
    install_library(site_directory.parent / "other/site-packages", "heat", version, f"LIMIT = {version}")


def install_without_version_in_name(site_directory, version):
    files = {"heat.py": f"LIMIT = {version}", "heat.egg-info/PKG-INFO": f"Name: heat\nVersion: {version}\n"}
    write_files(site_directory, files)


def install_from_directory(site_directory, version):
    shutil.rmtree(site_directory / "heat-1.0.dist-info", ignore_errors=True)  # As pip does.
    source = "import pathlib\nLIMIT = pathlib.Path(__file__).with_name('limit.txt').read_text()"
    files = {
        "heat/__init__.py": source,
        "heat/limit.txt": version,
        "heat-1.0.dist-info/direct_url.json": "{}",
        "heat-1.0.dist-info/RECORD": f"heat/__init__.py,,\nheat/limit.txt,sha256={version},3\n",
    }
    write_files(site_directory, files)


def install_egg(site_directory, version, is_zipped=False):
    """The earlier egg stays, and only the search path changes."""
    path = site_directory / f"heat-{version}.egg"
    if is_zipped:
        with zipfile.ZipFile(path, "w") as archive:
            archive.writestr("heat/__init__.py", f"LIMIT = {version}")
    else:
        write_files(path, {"heat/__init__.py": f"LIMIT = {version}"})
    write_files(site_directory, {"sitecustomize.py": f"import sys; sys.path.append({str(path)!r})"})


def install_zipped_egg(site_directory, version):
    install_egg(site_directory, version, is_zipped=True)


@pytest.mark.parametrize(
    "install",
    [
        install_in_other_environment,
        install_without_version_in_name,
        install_from_directory,
        install_egg,
        install_zipped_egg,
    ],
)
def test_upgrade_is_noticed_in_each_kind_of_installation(tmp_path, site_directory, cluster, install):
    project, other_directory = Project(tmp_path), tmp_path / "other/site-packages"
    cells = [
        f"import sys; sys.path.append({str(other_directory)!r})",
        "import heat",
        "print(heat.LIMIT)",
        "1",
    ]
    install(site_directory, "1.0")
    assert project.run(cells).texts[2] == "1.0\n"
    install_library(other_directory, "unrelated", "1.0")
    assert project.run().executed == []
    install(site_directory, "2.0")
    result = project.run()
    assert (result.texts[2], result.executed) == ("2.0\n", [2, 3])


def test_other_environment_on_the_search_path_can_be_exchanged(tmp_path, cluster):
    project = Project(tmp_path)
    for version in ("1.0", "2.0"):
        install_library(
            directory := tmp_path / version / "site-packages", "heat", version, f"LIMIT = {version}"
        )
        cells = [
            f"import sys; sys.path.append({str(directory)!r})",
            "import heat",
            "print(heat.LIMIT)",
        ]
        assert project.run(cells).texts[2] == f"{version}\n"


def test_equal_environment_at_another_path_reruns_no_use_of_its_package(tmp_path, cluster):
    """pip writes the interpreter's path into a script, whose digest is in RECORD."""
    project = Project(tmp_path)
    for user in ("author", "colleague"):
        install_library(directory := tmp_path / user / "site-packages", "heat", "1.0", "LIMIT = 1")
        record = f"../../../bin/heat,sha256={user},9\nheat.py,sha256=0,9\n"
        write_files(directory, {"heat-1.0.dist-info/RECORD": record})
        cells = [f"import sys; sys.path.append({str(directory)!r})", "import heat", "print(heat.LIMIT)"]
        result = project.run(cells)
    assert 3 not in result.executed


def test_data_file_that_native_code_or_a_program_opens_counts_by_its_package(
    tmp_path, site_directory, cluster
):
    project, path = Project(tmp_path), site_directory / "masks/land.txt"
    cells = [
        f"import pyarrow, subprocess; path = {str(path)!r}",
        "print(pyarrow.OSFile(path).read().decode())",
        "print(subprocess.check_output(['cat', path], text=True))",
        "print(pyarrow.array([1]).type)",
    ]
    for version, executed in [("1.0", [1, 2, 3, 4]), ("1.0", []), ("2.0", [2, 3])]:
        install_library(site_directory, "masks", version)
        write_files(site_directory, {"masks/land.txt": version})
        result = project.run(cells)
        assert (result.texts[1:3], result.executed) == ([f"{version}\n"] * 2, executed)


REGISTERED_SOURCE = """
import fsspec
def convert(*arguments): return '{version}'
class FileSystem(fsspec.AbstractFileSystem):
    cat_file = convert
"""


@pytest.mark.parametrize(
    ("registration", "use"),
    [
        ("yaml.add_constructor('!a', units.convert)", "yaml.load('!a 1', yaml.FullLoader)"),
        ("pd.set_option('display.float_format', units.convert)", "pd.Series([7.0]).to_string(index=False)"),
        ("pd.Series.convert = units.convert", "pd.Series([7.0]).convert()"),
        ("fsspec.register_implementation('a', units.FileSystem)", "fsspec.filesystem('a').cat_file('b')"),
    ],
    ids=["registry", "option", "method", "class"],
)
def test_function_that_another_library_holds_counts_by_its_package(
    tmp_path, site_directory, cluster, registration, use
):
    """The use follows a restored registration. It sleeps, because a cheap cell may rerun anyway."""
    project = Project(tmp_path)
    cells = ["import time, fsspec, pandas as pd, yaml", "import units", registration, "1"]
    install_library(site_directory, "units", "1.0", REGISTERED_SOURCE.format(version="1.0"))
    project.run(cells)
    cells.append(f"time.sleep(1.1); print({use}.strip())")
    assert project.run(cells).texts[-1] == "1.0\n"
    install_library(site_directory, "unrelated", "1.0")
    assert project.run().executed == []
    install_library(site_directory, "units", "2.0", REGISTERED_SOURCE.format(version="2.0"))
    assert project.run().texts[-1] == "2.0\n"


@pytest.mark.parametrize("expression", ["len(os.listdir(path))", "1 + os.path.exists(path + '/2.0.txt')"])
def test_listed_or_probed_data_file_counts_by_its_package(
    tmp_path, site_directory, cluster, request, expression
):
    project, texts = Project(tmp_path), []
    cells = [f"import os; path = {str(site_directory / 'masks')!r}", f"print({expression})"]
    for version in ("1.0", "2.0"):
        install_library(site_directory, "masks", version)
        write_files(site_directory, {f"masks/{version}.txt": ""})
        texts.append(project.run(cells).texts[1])
    assert texts[0] == "1\n"
    request.applymarker(pytest.mark.xfail(strict=True, reason="only opening a file records its package"))
    assert texts[1] == "2\n"


def test_upgrade_is_noticed_in_a_subdirectory_that_a_pth_file_adds(
    tmp_path, site_directory, cluster, request
):
    project, texts = Project(tmp_path), []
    # Python processes no .pth file in a directory of PYTHONPATH.
    write_files(
        site_directory, {"sitecustomize.py": f"import site; site.addsitedir({str(site_directory)!r})"}
    )
    for version in ("1.0", "2.0"):
        write_files(site_directory, {"heat.pth": "vendor\n", "vendor/heat.py": f"LIMIT = {version}"})
        texts.append(project.run(["import heat", "print(heat.LIMIT)"]).texts[1])
    assert texts[0] == "1.0\n"
    request.applymarker(pytest.mark.xfail(strict=True, reason="the subdirectory has no metadata"))
    assert texts[1] == "2.0\n"


def test_task_uses_a_package_from_an_appended_environment(tmp_path, cluster, request):
    install_library(directory := tmp_path / "other/site-packages", "heat", "1.0", "def get_limit(): return 1")
    cells = [
        f"import recell, sys; sys.path.append({str(directory)!r})",
        "import heat\nprint(heat.get_limit())",
        "try: print(recell.task(lambda: COUNT('task') and heat.get_limit()).submit().result())\n"
        "except Exception as error: print(error)",
    ]
    texts = Project(tmp_path).run(cells).texts
    assert texts[1] == "1\n"
    assert texts[2] == "1\n" or "No module named 'heat'" in texts[2]
    request.applymarker(pytest.mark.xfail(strict=True, reason="the worker lacks the entry of sys.path"))
    assert texts[2] == "1\n"
