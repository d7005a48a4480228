"""The requirements in a distribution's METADATA file."""

import re
import sys


def parse_requirements(metadata: str) -> list[tuple[str, str]]:
    """Return the name and the environment marker of each requirement."""
    return re.findall(r"\nRequires-Dist: *([\w.-]+)[^;\n]*;?(.*)", metadata)


def evaluate_marker(marker: str) -> bool:
    """Return whether a requirement with `marker` applies to this interpreter, without extras."""
    if not marker or "extra" in marker:
        return not marker
    # Importing `packaging.markers` takes 30 ms, and most markers are one comparison.
    if match := re.fullmatch(r"\s*sys_platform *([=!])= *['\"](\w+)['\"]\s*", marker):
        return (sys.platform == match[2]) == (match[1] == "=")
    if match := re.fullmatch(r"\s*python_(?:full_)?version *(<|>=) *['\"]3\.(\d+)['\"]\s*", marker):
        return (sys.version_info.minor < int(match[2])) == (match[1] == "<")
    from packaging.markers import InvalidMarker, Marker

    try:
        return Marker(marker.strip()).evaluate()
    except InvalidMarker:
        return True
