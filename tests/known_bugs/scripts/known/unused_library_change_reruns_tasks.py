"""A threshold edit reruns a task that does not depend on the threshold.

Promise: BRIEF-2, TASK-1.
--progress-bar: the label of `tqdm.pandas` has the threshold.
--method: a method that was added to a pandas class, and that the task never calls, reads the threshold.
--preview: a script opens a TIFF file for one threshold only, which adds a private class attribute in Pillow.
  Cause: `snapshot_function` hashes every setting of the task's libraries and their dependencies, with the globals
  and closures of callables, whether or not the task can reach it.
--set: the task only tests membership in an equal set of integers that was built from another number of items.
  Cause: `reduce_ordered_set` hashes the table of the set, and ignores `unordered_ids`.
The control keeps the threshold of the first run in these statements.
"""

from harness import IS_CONTROL, Run, run_scenario, select_case

IMPORTS = "import os, recell, pandas as pd, matplotlib.path, PIL.Image\nfrom tqdm import tqdm"
METHOD = "pd.api.typing.SeriesGroupBy.count_hot = lambda groups: (groups.max() > threshold).sum()"
PREVIEW = "if threshold > 1965: PIL.Image.new('L', (2, 2)).save('a.tiff'); PIL.Image.open('a.tiff').load()"
YEARS = "years = {year for year in range(1950, 2020) if year > threshold}\nyears -= set(range(1950, 1975))"
CASES = {
    "--progress-bar": ("tqdm.pandas(desc=f'after {threshold}')", "pd.Series([1]).size", "run"),
    "--method": (METHOD, "pd.Series([1]).size", "run"),
    "--preview": (PREVIEW, "len(matplotlib.path.Path([[0, 0]]))", "script"),
    "--set": (YEARS, "2000 in years", "run"),
}


def get_results(site):
    statement, expression, interface = select_case(CASES)
    task = f"@recell.task\ndef compute_value(): return {expression}, os.urandom(4).hex()"
    outputs = []
    for threshold in (1960, 1970):
        assignment = f"threshold = {1960 if IS_CONTROL else threshold}\n{statement}"
        report = f"label = {threshold}\nprint(compute_value.submit().result())"
        outputs.append(site.require_run(Run([IMPORTS, task, assignment, report], interface=interface)).output)
    return outputs


run_scenario(get_results)
