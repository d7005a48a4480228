"""The configuration files of libraries as inputs. Work depends on the groups of options that it used."""

import functools
import json
from collections.abc import Iterable, Mapping

from recell.formats.digest import hash_parts
from recell.formats.trace import ObservationKind, View
from recell.libraries.configuration_files import CONFIGURATION_READERS, select_result_settings
from recell.libraries.import_hooks import call_after_import
from recell.libraries.option_stores import OPTION_STORES, Options
from recell.tracing.environment.variables import copy_environ
from recell.tracing.scope import suspend_tracing

# By package, the JSON text of the configuration that was read last, unless it is empty.
latest_configuration: dict[str, str] = {}
# A library keeps the configuration of the time of its import.
_imported_packages: set[str] = set()


def capture_configuration() -> dict[str, str]:
    """Return the value for `View.configuration`. The caller suspends tracing."""
    _install_import_hooks()
    for package in CONFIGURATION_READERS.keys() - _imported_packages:
        _update_configuration(package)
    return dict(latest_configuration)


def list_defaults(package: str, configuration: Mapping[str, str] = latest_configuration) -> Options:
    """Return the options that an import of `package`, which is loaded, gives under `configuration`."""
    return OPTION_STORES[package].list_defaults(json.loads(configuration.get(package, "{}")))


def list_configuration_subjects(groups: Iterable[str]) -> set[tuple[ObservationKind, str]]:
    """Return the subjects for those of the option `groups` that a configuration file can change."""
    return {
        (ObservationKind.CONFIGURATION, group)
        for group in groups
        if (package := group.partition(" ")[0]) in CONFIGURATION_READERS and group != f"{package} options"
    }


def get_configuration_state(group: str, view: View) -> bytes:
    """Return a digest of the configured options of `group`, or b"" if there are none."""
    package = group.partition(" ")[0]
    return _hash_groups(package, view.configuration.get(package, "{}")).get(group, b"")


@functools.lru_cache(maxsize=64)
def _hash_groups(package: str, text: str) -> dict[str, bytes]:
    groups: dict[str, dict[str, object]] = {}
    for key, value in select_result_settings(package, json.loads(text)).items():
        groups.setdefault(OPTION_STORES[package].get_group(key), {})[key] = value
    return {group: hash_parts(json.dumps(items, sort_keys=True).encode()) for group, items in groups.items()}


@functools.cache
def _install_import_hooks() -> None:
    for package in CONFIGURATION_READERS:
        call_after_import(package, functools.partial(_handle_import, package))


def _handle_import(package: str, module: object) -> None:
    _imported_packages.add(package)
    with suspend_tracing():
        _update_configuration(package)


def _update_configuration(package: str) -> None:
    try:
        configuration = CONFIGURATION_READERS[package](copy_environ())
    except Exception:  # The library reports a malformed file, to the work that imports it.
        configuration = {}
    if configuration:
        latest_configuration[package] = json.dumps(configuration)
    else:
        latest_configuration.pop(package, None)
