"""The oldest libraries that CI installs are the lower bounds that the package declares."""

import itertools
import tomllib
from pathlib import Path

from packaging.requirements import Requirement
from packaging.utils import canonicalize_name
from packaging.version import Version

ROOT = Path(__file__).parents[2]


def test_every_lower_bound_is_pinned():
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    requirements = itertools.chain(project["dependencies"], *project["optional-dependencies"].values())
    bounds = {
        canonicalize_name(requirement.name): Version(specifier.version)
        for requirement in map(Requirement, requirements)
        for specifier in requirement.specifier
        if specifier.operator == ">="
    }
    pins = dict(line.split("==") for line in (ROOT / "constraints-oldest.txt").read_text().splitlines())
    assert {name: Version(pins.get(name, "0")) for name in bounds} == bounds
