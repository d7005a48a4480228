"""Arguments of a user's subclass of `Path` or `numpy.float64` lose their attributes, and share a fingerprint.

Trigger: two instances differ only in an attribute that overrides a class default.
Cause: fingerprint/adapters/standard_library.py registers `reduce_immutable` for all subclasses of PurePath, and
fingerprint/adapters/numpy.py `_reduce_scalar` uses it for subclasses of scalars. Neither is checked.
Control: the classes derive from `str` and `float`. Needs numpy.
"""

from harness import IS_CONTROL, run_case

PROGRAM = """
    import pathlib, sys
    import numpy
    import recell

    class DataPath(str if sys.argv[1] == "builtin" else pathlib.PosixPath):
        unit = "K"

    class Temperature(float if sys.argv[1] == "builtin" else numpy.float64):
        unit = "K"

    @recell.task
    def get_unit(value):
        return getattr(value, "unit", None)

    values = [DataPath("a.nc"), DataPath("a.nc"), Temperature(1), Temperature(1)]
    values[1].unit = values[3].unit = "degC"
    print(list(map(get_unit, values)))
    print(get_unit.map(values).result())
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    return workspace.run_python("program.py", "builtin" if IS_CONTROL else "library").splitlines()


run_case(run_scenario)
