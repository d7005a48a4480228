"""The checks of `recell doctor` that concern the Python environment, kernel, file systems and accounts."""

import contextlib
import importlib.metadata
import os
from collections.abc import Iterator, Sequence
from typing import Literal

import msgspec
from packaging.requirements import Requirement
from packaging.version import InvalidVersion, Version

from recell.client.account_checks import list_account_problems
from recell.fingerprint.environment import (
    get_conda_prefixes,
    get_version,
    normalize_name,
    scan_conda_packages,
)
from recell.libraries.core import TESTED_VERSIONS, exclusion_notices, is_core, set_self_test
from recell.server.status import NodeStatus
from recell.tracing.files.diagnosis import describe_file_system
from recell.tracing.outputs.accounts import describe_user
from recell.tracing.self_test_cache import get_self_test_failure
from recell.tracing.tracer import start_tracer
from recell.tracing.view import capture_view


class Finding(msgspec.Struct, frozen=True):
    check: str
    level: Literal["ok", "warning", "error"]
    message: str


def check_conda() -> Finding:
    if not (prefixes := get_conda_prefixes()):
        return Finding("conda", "ok", "this is not a conda environment")
    blas = scan_conda_packages().get_version("libblas")
    message = f"the native packages of {', '.join(prefixes)} count by version and build"
    return Finding("conda", "ok", f"{message}, such as libblas={blas}" if blas else message)


def check_libraries() -> list[Finding]:
    """Compare the installed versions with the bounds that recell declares, those of its extras too."""
    findings: dict[str, Finding] = {}
    for requirement in _list_requirements():
        name = normalize_name(requirement.name)
        if (version := _get_release(name)) and not requirement.specifier.contains(version, prereleases=True):
            message = f"{name} {version} is not supported; install {name}{requirement.specifier}"
            findings.setdefault(
                name, Finding("libraries", "warning" if requirement.marker else "error", message)
            )
    set_self_test(get_self_test_failure)
    for name in TESTED_VERSIONS:
        if normalize_name(name) not in findings and _get_release(name) and not is_core(name):
            findings[name] = Finding("libraries", "warning", exclusion_notices[name])
    return list(findings.values()) or [Finding("libraries", "ok", "every installed version is supported")]


def check_file_systems() -> Iterator[Finding]:
    view = capture_view(os.getcwd())
    for directory in dict.fromkeys([view.directory, *view.roots.values()]):
        description, is_ok = describe_file_system(directory)
        yield Finding("files", "ok" if is_ok else "warning", f"{directory}: {description}")


def check_accounts(nodes: Sequence[NodeStatus]) -> Iterator[Finding]:
    user_ids = {node.user_id for node in nodes if "worker" in node.roles and node.user_id is not None}
    if foreign_ids := sorted(user_ids - {os.geteuid()}):
        message = (
            f"workers run as {', '.join(map(describe_user, foreign_ids))}; your own process publishes their "
            "output files, and runs the tasks whose inputs they cannot read"
        )
        yield Finding("accounts", "ok", message)
        yield from (Finding("accounts", "warning", problem) for problem in list_account_problems())
    elif user_ids:
        yield Finding("accounts", "ok", f"workers run under your account, {describe_user(os.geteuid())}")


def check_tracer() -> Finding:
    """Install a seccomp filter on the calling thread, if that is possible."""
    tracer, system = start_tracer(), f"{os.uname().sysname} {os.uname().release}"
    if tracer.transport is None:
        message = (
            f"unavailable on {system} ({tracer.fallback_reason}); work that executes here is never reused"
        )
        return Finding("seccomp", "warning", message)
    reason = f" ({tracer.fallback_reason})" if tracer.fallback_reason else ""
    return Finding("seccomp", "ok", f"file access is observed by {tracer.transport} on {system}{reason}")


def _list_requirements() -> list[Requirement]:
    try:
        return list(map(Requirement, importlib.metadata.requires("recell") or ()))
    except importlib.metadata.PackageNotFoundError:  # Running from a source tree on PYTHONPATH.
        return []


def _get_release(distribution_name: str) -> Version | None:
    with contextlib.suppress(InvalidVersion):
        return Version((get_version(distribution_name) or "").partition(" ")[0])
    return None
