"""How this site differs from a bundle's author's, and the requirements that rebuild the author's packages."""

from collections.abc import Mapping

import msgspec

from recell.bundle.errors import InvalidBundleError
from recell.cluster.imports import ImportDetails
from recell.fingerprint.environment import PYTHON, find_differences
from recell.formats.trace import ObservationKind, View
from recell.tracing.file_digests import FileDigests
from recell.tracing.validation import Validator

LOCK_FILE_NAME = "recell-requirements.txt"


class VersionDifference(msgspec.Struct):
    bundle: str
    installed: str | None


def compare_environment(environment: Mapping[str, str]) -> dict[str, VersionDifference]:
    return {name: VersionDifference(*versions) for name, versions in find_differences(environment).items()}


def describe_other_differences(details: ImportDetails, view: View) -> list[str]:
    """Return what reruns work here besides the versions of the author's packages. This blocks."""
    run_view = msgspec.structs.replace(view, working_directory=view.directory)
    validator = Validator(run_view, FileDigests(), details.assumed_inputs)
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


def format_lock_file(environment: Mapping[str, str]) -> str:
    """Return pip requirements that rebuild `environment`."""
    lines = [
        "# Install these and recell in a new environment:",
        f"#   python{environment.get(PYTHON)} -m venv venv && venv/bin/pip install -r {LOCK_FILE_NAME}",
    ]
    for name, version in sorted(environment.items()):
        if " " in version or not version[0].isdigit():
            # A package index may have an unrelated distribution of that name.
            lines.append(f"# {name} {version} is not from a package index; ask the author for it")
        elif name != PYTHON:
            lines.append(f"{name}=={version}")
    return "\n".join(lines) + "\n"
