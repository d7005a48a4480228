"""A cell that imports and calls a package is restored after that package was upgraded or installed again.

Symptom: every cell is restored, and the notebook prints the old package's result. The exit status is 0, and there
is no notice.

Triggers and causes (read from the code, all in fingerprint/environment.py; each control confirms the trigger):
--sys-path   A cell appends another environment's `site-packages` to `sys.path`, and that package goes from 1.0
             to 2.0. `is_library_path` takes its modules for libraries by the directory's name, so their source
             is not tracked, while the cached `get_library_directories` lacks the directory, so they have no
             version either. The control names the directory `modules`.
--reinstall  `pip install ./package` installs the same version again, with a corrected data file. `get_version`
             hashes only the RECORD lines of `.py` and `.so` files. The control also edits a comment.
--egg-info   The metadata directory is `NAME.egg-info`, without a version. `_scan_distributions` gives it the
             constant version "unknown", and it has no RECORD. The control has the version in the name.
--egg        The package is in `NAME-1.0-py3.X.egg`, listed in `easy-install.pth`, as `setup.py install` leaves
             it. It has neither a distribution nor module entries. The control unpacks it into `site-packages`.
"""

import shutil
import sys

from tests.support.scenarios.environment_changes import install_distribution
from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case
from tests.support.scenarios.workspace import write_file

OTHER_DIRECTORY = f"archive/lib/python3/{'modules' if IS_CONTROL else 'site-packages'}"
SOURCE = "def get_threshold():\n    return {}\n"
PROJECT = """
[project]
name = "heatindex"
version = "1.0"
[tool.setuptools.package-data]
heatindex = ["*.txt"]
"""
READER_SOURCE = """
import pathlib

def get_threshold():
    return int(pathlib.Path(__file__).with_name("threshold.txt").read_text())
"""


def install_elsewhere(site, version, threshold):
    install_distribution(site.root / OTHER_DIRECTORY, "heatindex", version, SOURCE.format(threshold))


def install_from_directory(site, version, threshold):
    shutil.rmtree(project := site.root / "archive/heatindex", ignore_errors=True)
    write_file(project / "pyproject.toml", PROJECT)
    write_file(project / "heatindex/__init__.py", READER_SOURCE + f"# {version}\n" * IS_CONTROL)
    write_file(project / "heatindex/threshold.txt", str(threshold))
    options = ["--no-build-isolation", "--no-deps", "--no-index", "--no-cache-dir", "--upgrade", "--target"]
    site.require_process(
        sys.executable, "-m", "pip", "install", *options, site.root / "site-packages", project
    )


def write_package(directory, metadata_name, version, threshold):
    write_file(directory / "heatindex/__init__.py", SOURCE.format(threshold))
    write_file(directory / metadata_name / "PKG-INFO", f"Name: heatindex\nVersion: {version}\n")
    write_file(directory / metadata_name / "top_level.txt", "heatindex\n")


def install_with_egg_info(site, version, threshold):
    shutil.rmtree(directory := site.root / "site-packages")
    write_package(directory, f"heatindex{f'-{version}' * IS_CONTROL}.egg-info", version, threshold)


def install_egg(site, version, threshold):
    if IS_CONTROL:
        return install_with_egg_info(site, version, threshold)
    shutil.rmtree(directory := site.root / "site-packages")
    name = f"heatindex-{version}-py3.{sys.version_info.minor}.egg"
    write_package(directory / name, "EGG-INFO", version, threshold)
    write_file(directory / "easy-install.pth", f"./{name}\n")
    # Python reads .pth files only in its own site directories, and this one is on PYTHONPATH.
    write_file(directory / "sitecustomize.py", f"import site\nsite.addsitedir({str(directory)!r})\n")


install_package = select_case(
    {
        "--sys-path": install_elsewhere,
        "--reinstall": install_from_directory,
        "--egg-info": install_with_egg_info,
        "--egg": install_egg,
    }
)
CELLS = [
    *[f'import sys\nsys.path.append("{{root}}/{OTHER_DIRECTORY}")'] * (install_package is install_elsewhere),
    "import heatindex",
    "print(heatindex.get_threshold())",
]

compare_with_reference(
    lambda site: install_package(site, "1.0", 30),
    Run(CELLS),
    lambda site: install_package(site, "2.0", 305),
    Run(CELLS),
)
