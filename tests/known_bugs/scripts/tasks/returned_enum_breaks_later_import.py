"""A cell cannot import a local module after a task has returned a member of its enum.

Promise: TASK-1 (the API works in notebooks).
Trigger: the task sets a variable that the module reads, and a method of the enum calls `super()`. With --shared, the
member's value is a global dictionary, and misses a change to it. In the control, the task returns only the name.
Cause: `_execute_with_pending_enums` makes `EnumType.__new__` return the loaded copy, which differs from the class in
the `__class__` cell, and has its own copies of the values.
"""

import sys

from harness import IS_CONTROL, run_case

MODULE_SOURCE = """
import enum, os
SCALE = os.getenv('SCALE')
OPTIONS = {'threshold': 30}
class Unit(enum.Enum):
    KELVIN = OPTIONS
"""


def run_scenario(workspace):
    method = "" if "--shared" in sys.argv else "    def __str__(self): return super().__str__().lower()"
    workspace.write_file("units.py", MODULE_SOURCE + method)
    sources = [
        "import os, pathlib, recell",
        f"""
        def get_unit():
            os.environ['SCALE'] = '2'
            import units
            return units.Unit.KELVIN{".name" * IS_CONTROL}
        """,
        "unit = recell.task(get_unit).submit().result()",
        """
        import units
        units.OPTIONS['threshold'] = 35
        pathlib.Path('result.txt').write_text(str(units.Unit.KELVIN.value['threshold']))
        """,
    ]
    workspace.write_notebook("analysis.ipynb", sources)
    workspace.run_process("recell", "run", "analysis.ipynb", may_fail=True)
    return "35", workspace.read_file("result.txt")


run_case(run_scenario)
