"""A cell that reaches a package through a function registered in another library misses its upgrade.

Symptom: after `unitlib` 1.0 -> 1.1, the cells that import and register it execute, but the cell that calls it
through pandas, PyYAML or fsspec is restored with the result of 1.0. The exit status is 0, with no notice.

Trigger: a cell hands an installed package's function or class to another library, and a later cell uses it
without naming the package. With --yaml and --option any later cell is stale; with --method and --fsspec, one
that takes over 1 s. --control adds `unitlib.__name__` to the later cell.

Cause (inferred from the status lines and the code, not verified): the change to the library's state, or the
option's value, is identified by the function's module and name, which the upgrade leaves equal. The later cell
depends on that digest and on the distributions that `find_usage` (tracing/environment/library_graph.py)
reaches by imports, and no import leads from pandas to `unitlib`. A registration by the package's own import is
handled.
"""

from tests.support.scenarios.environment_changes import install_distribution
from tests.support.scenarios.reference import SLEEP, Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case

PACKAGE_SOURCE = """
    import fsspec

    OFFSET = {offset}

    def construct_kelvin(loader, node):
        return float(node.value) + OFFSET

    def format_kelvin(value):
        return str(value + OFFSET)

    def to_kelvin(series):
        return series + OFFSET

    class TableFileSystem(fsspec.AbstractFileSystem):
        def cat_file(self, path):
            return str(OFFSET).encode()
"""
REGISTRATION, USE = select_case(
    {
        "--yaml": (
            'yaml.add_constructor("!celsius", unitlib.construct_kelvin)',
            'print(yaml.load("!celsius 20", yaml.FullLoader))',
        ),
        "--option": (
            'pd.set_option("display.float_format", unitlib.format_kelvin)',
            "print(pd.Series([20.0]).to_string())",
        ),
        "--method": (
            "pd.Series.to_kelvin = unitlib.to_kelvin",
            "print(pd.Series([20.0]).to_kelvin()[0])" + SLEEP,
        ),
        "--fsspec": (
            'fsspec.register_implementation("table", unitlib.TableFileSystem)',
            'print(fsspec.filesystem("table").cat_file("offset"))' + SLEEP,
        ),
    }
)
CELLS = [
    "import time, fsspec, pandas as pd, unitlib, yaml",
    REGISTRATION,
    "unitlib.__name__\n" * IS_CONTROL + USE,
]


def install_version(version, offset):
    source = PACKAGE_SOURCE.format(offset=offset)
    return lambda site: install_distribution(site.root / "site-packages", "unitlib", version, source)


compare_with_reference(install_version("1.0", 273), Run(CELLS), install_version("1.1", 273.15), Run(CELLS))
