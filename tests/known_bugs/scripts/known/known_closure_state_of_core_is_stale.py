"""State in a closure of an audited package is not watched, in cheap cells too.

Trigger: a cell registers an implementation with a `functools.singledispatch` function of the standard library, whose
  registry is a closure variable. That cell is edited, and the caller is restored.
Cause: tracing/library_state/audited_selection.py leaves out functions, and so their closures.
--control does both in one cell.
"""

from harness import IS_CONTROL, Run, compare_with_reference


def build_run(value):
    cells = [
        f"pkgutil.iter_importer_modules.register(int, lambda *_: {value});",
        "print(pkgutil.iter_importer_modules(1))",
    ]
    return Run(["import pkgutil", *(["\n".join(cells)] if IS_CONTROL else cells)])


compare_with_reference(build_run(2), build_run(3))
