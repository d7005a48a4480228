"""A lazy value from `load_checkpoint` silently includes a file that is new in a directory which it lists.

Trigger: a delayed function sums the files of a glob, and a file is added after the commit. The control adds none.

Cause: only the files that the run read were compared.
"""

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

CELL = """
import glob
total = dask.delayed(lambda: sum(int(open(path).read()) for path in glob.glob('data/*.txt')))()
print('RESULT', total.compute())
"""
READER = """
import recell
try:
    print('RESULT', recell.load_checkpoint('analysis')['total'].compute())
except Exception as error:
    print('RESULT', 1 if 'data' in str(error) else repr(error))
"""


def run_scenario(project, is_control):
    project.write_inputs("os.mkdir('data'); open('data/a.txt', 'w').write('1')")
    if (recorded := project.run_notebook([CELL])) != ["1"]:
        raise SetupError(recorded)
    if not is_control:
        project.write_inputs("open('data/b.txt', 'w').write('5')")
    return ["1"], project.run_plain([READER], project.directory)


run_in(DaskProject, run_scenario, IS_CONTROL)
