"""A correct task fails with "The task wrote or selected ... and then imported helper".

Promise: TASK-3.
Trigger: the notebook puts `new` first on `sys.path`, and the task appends `old`, which has a module of the same name.
The control appends another directory.
Cause: `_find_replacement` searches the task's `sys.path`, which lacks the client's entries.
"""

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

TASK = f"""
@recell.task
def get_version():
    sys.path.append("{"other" if IS_CONTROL else "old"}")
    import helper
    return helper.VERSION
"""
compare_with_reference(
    "mkdir new old; echo VERSION = 2 > new/helper.py; echo VERSION = 1 > old/helper.py",
    Run(["import sys, recell\nsys.path.insert(0, 'new')", TASK, "print(get_version.submit().result())"]),
)
