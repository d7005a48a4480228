"""How this site differs from a bundle's author's, and the requirements that rebuild the author's packages."""

import re
from collections.abc import Mapping

import msgspec

from recell.bundle.errors import InvalidBundleError
from recell.cluster.imports import ImportDetails
from recell.fingerprint.conda import CONDA_PREFIX
from recell.fingerprint.environment import PYTHON, find_differences
from recell.formats.assumptions import LOCK_FILE_NAME
from recell.formats.trace import ObservationKind, View
from recell.notebook.records import NotebookSource
from recell.tracing.files.digests import FileDigests
from recell.tracing.observations.assumptions import Assumptions
from recell.tracing.observations.validation import Validator


class VersionDifference(msgspec.Struct):
    bundle: str
    installed: str | None


def compare_environment(environment: Mapping[str, str]) -> dict[str, VersionDifference]:
    return {name: VersionDifference(*versions) for name, versions in find_differences(environment).items()}


def describe_other_differences(details: ImportDetails, view: View) -> list[str]:
    """Return what reruns work here besides the versions of the author's packages. This blocks."""
    run_view = msgspec.structs.replace(view, working_directory=view.directory)
    validator = Validator(run_view, FileDigests(), Assumptions(details.assumed_inputs))
    observations = [
        item
        for item in details.site_inputs
        if item.kind is not ObservationKind.DISTRIBUTION or not item.state
    ]
    try:
        return sorted(set(map(validator.describe_change, validator.find_changes(observations))))
    except (msgspec.DecodeError, ValueError) as error:
        raise InvalidBundleError(
            f"The bundle's description of its environment is corrupt: {error}"
        ) from error


def describe_decisions(source: NotebookSource) -> list[str]:
    """Return a warning for each decision by which the author's checkpoint may differ from a fresh run."""
    remedy = (
        ". That applies to no partner, who decides with `recell accept-environment`"
        if source.acceptance
        else ""
    )
    remarks = source.list_remarks()
    return [f"In this checkpoint, {remark}{remedy * (index == 0)}" for index, remark in enumerate(remarks)]


def format_lock_file(environment: Mapping[str, str]) -> str:
    """Return pip requirements that rebuild `environment`. Its conda packages are in comments of their own."""
    conda_names = sorted(name for name in environment if name.startswith(CONDA_PREFIX))
    lines = ["# Install these and recell in a new environment:"]
    if conda_names:
        lines += [
            f"#   sed -n 's/^# {CONDA_PREFIX}//p' {LOCK_FILE_NAME} > conda-packages.txt",
            "#   conda create --prefix ./env --channel conda-forge --file conda-packages.txt",
            f"#   env/bin/pip install -r {LOCK_FILE_NAME}",
            f"# {CONDA_PREFIX}python={environment.get(PYTHON)}",
            f"# {CONDA_PREFIX}pip",
            *(f"# {name}={environment[name]}" for name in conda_names),
        ]
    else:
        lines.append(
            f"#   python{environment.get(PYTHON)} -m venv venv && venv/bin/pip install -r {LOCK_FILE_NAME}"
        )
    for name in sorted(environment.keys() - conda_names):
        version = re.sub(r" \(conda \w+\)$", "", environment[name])
        if " " in version or not version[0].isdigit():
            # A package index may have an unrelated distribution of that name.
            lines.append(f"# {name} {version} is not from a package index; ask the author for it")
        elif name != PYTHON:
            lines.append(f"{name}=={version}")
    return "\n".join(lines) + "\n"
