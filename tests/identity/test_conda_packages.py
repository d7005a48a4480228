"""conda's native packages are part of the identity of the work that uses them, and of no other work."""

import json
import shutil
import subprocess

import pytest

from tests.support.notebooks import Project
from tests.support.serialization import install_library


class CondaPrefix:
    def __init__(self, path):
        self.path = path
        self.site_directory = path / "lib/python3/site-packages"
        self.site_directory.mkdir(parents=True)
        (path / "conda-meta").mkdir()

    def install_package(self, name, version, build="0", depends=(), files=()):
        for previous in (self.path / "conda-meta").glob(f"{name}-[0-9]*.json"):
            previous.unlink()
        record = {"name": name, "version": version, "build": build, "depends": depends, "files": files}
        (self.path / f"conda-meta/{name}-{version}-{build}.json").write_text(json.dumps(record))

    def install_distribution(self, module_name, package_name, depends, source=""):
        install_library(self.site_directory, module_name, "1.0", source)
        installer = self.site_directory / f"{module_name}-1.0.dist-info/INSTALLER"
        installer.write_text("conda\n")
        files = [str(installer.relative_to(self.path))]
        self.install_package(package_name, "1.0.0", depends=["python >=3.11", *depends], files=files)

    def install_kernels(self, build):
        (self.path / "lib/python3/site-packages/kernels.txt").write_text(build)
        self.install_package("libkernels", "3.9", build, ["openssl >=3"])


@pytest.fixture
def prefix(tmp_path, monkeypatch, create_cluster):
    prefix = CondaPrefix(tmp_path / "conda")
    source = "def get_build(): return open(__file__.replace('algebra.py', 'kernels.txt')).read()"
    prefix.install_distribution("algebra", "algebra-base", ["libalgebra>=2", "proj"], source)
    prefix.install_distribution("labels", "labels", [])
    prefix.install_package("libalgebra", "2.0", depends=["conda-forge::libkernels 3.9 *"])
    prefix.install_package("proj", "9.4")
    prefix.install_package("openssl", "3.5")
    prefix.install_kernels("netlib")
    monkeypatch.setenv("PYTHONPATH", str(prefix.site_directory))
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    monkeypatch.setenv("RECELL_CLUSTER", str(create_cluster(stores=1, workers=1).cluster_file))
    return prefix


CELLS = [
    "import algebra, recell",
    "print(algebra.get_build())",
    "print(recell.task(lambda: algebra.get_build()).submit().result())",
    "import labels\nprint(labels.__name__)",
]


def test_other_build_of_a_native_dependency_reruns_its_users(tmp_path, prefix):
    project = Project(tmp_path)
    project.check(CELLS)
    prefix.install_kernels("openblas")
    result = project.check(executed=[1, 2, 3])
    assert "conda:libkernels 3.9=netlib -> 3.9=openblas" in result.report["cells"][0]["reason"]


def test_platform_and_unrelated_packages_rerun_nothing(tmp_path, prefix):
    project = Project(tmp_path)
    project.check(CELLS)
    prefix.install_package("openssl", "3.6")
    prefix.install_package("libunrelated", "1.0")
    project.check(executed=[])


def test_optional_data_package_reruns_the_users_of_its_library(tmp_path, prefix):
    project = Project(tmp_path)
    project.check(CELLS)
    prefix.install_package("proj-data", "1.20")
    project.check(executed=[1, 2, 3])


def test_time_zone_database_counts_for_the_standard_library(tmp_path, prefix):
    project = Project(tmp_path)
    for version in ("2025a", "2025b"):
        prefix.install_package("tzdata", version)
        result = project.check(["print(1)", "import zoneinfo", "print(zoneinfo.ZoneInfo.__name__)"])
    assert result.executed == [2, 3]


@pytest.mark.skipif(not shutil.which("cc"), reason="cc is not installed")
def test_library_loaded_through_ctypes_counts_with_its_dependencies(tmp_path, prefix):
    path = prefix.path / "lib/libmodel.so"
    subprocess.run(["cc", "-shared", "-xc", "-", "-o", path], input=b"int f(void) { return 1; }", check=True)
    prefix.install_package("model", "1.0", depends=["libkernels"], files=["lib/libmodel.so"])
    project = Project(tmp_path)
    project.check(["import ctypes", f"print(ctypes.CDLL({str(path)!r}).f())"])
    prefix.install_kernels("openblas")
    assert 2 in project.check().executed


def test_lock_file_pins_native_packages(tmp_path, prefix):
    project = Project(tmp_path)
    project.run(CELLS)
    project.run_command("export", project.name, tmp_path / "bundle")
    lines = project.run_command("inspect", tmp_path / "bundle", "--lock").stdout.splitlines()
    assert [line for line in lines if line[0] != "#"] == ["algebra==1.0", "labels==1.0"]
    specifications = {line.removeprefix("# conda:") for line in lines if line.startswith("# conda:")}
    assert {"algebra-base=1.0.0=0", "libalgebra=2.0=0", "libkernels=3.9=netlib"} <= specifications
    assert not any("openssl" in line for line in lines)
