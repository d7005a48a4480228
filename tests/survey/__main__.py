"""Compares notebooks that use libraries unknown to recell with plain IPython, and counts the differences.

Usage: python -m tests.survey [NAME...] [--modes cheap,expensive,mixed] [--processes N]

In notebooks.txt, `=== module` starts a notebook and `---` a cell. `<<old|new>>` is the edit of an early cell.
`--- pure` starts a cell whose whole effect could be saved, so that running it again after an edit of the last
cell is needless. The mode `expensive` adds over a second to each cell after the imports, and `mixed` to the
pure cells only. Notebooks whose module is not installed are skipped. RECELL_CLUSTER must be set.
"""

import argparse
import collections
import importlib.util
import json
import re
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.reruns.test_edit_cases import EDIT
from tests.support.notebooks import Project

DELAY = "time.sleep(1.05)\n"


def load_notebooks():
    """Return the cells of each notebook by name, as pairs of whether the cell is pure and its source."""
    notebooks = {}
    for section in re.split(r"^=== ", Path(__file__).with_name("notebooks.txt").read_text(), flags=re.M)[1:]:
        name, _, text = section.partition("\n")
        parts = ["", *re.split(r"\n---( pure)?\n", "import time\n" + text.rstrip())]
        if importlib.util.find_spec(name.partition("-")[0]):
            notebooks[name] = list(zip(map(bool, parts[::2]), parts[1::2], strict=True))
    return notebooks


def check_notebook(cells, mode):
    """Return the verdict on a first run and two edits, and its explanation."""
    sources = [
        DELAY * (index > 0 and (mode == "expensive" or (mode == "mixed" and is_pure))) + source
        for index, (is_pure, source) in enumerate(cells)
    ]
    original, edited = ([EDIT.sub(group, source) for source in sources] for group in (r"\1", r"\2"))
    steps = {
        "first run": original,
        "last cell edited": [*original[:-1], "is_edited = True\n" + original[-1]],
        "early cell edited": edited,
    }
    verdict = "right", ""
    with tempfile.TemporaryDirectory() as root:
        project = Project(Path(root))
        for step, version in steps.items():
            try:
                result = project.check(version)
            except AssertionError as error:
                if str(error).startswith(("outputs ", "figures differ", "files differ")):
                    return "wrong", f"{step}: {error}"
                return "crash", f"{step}: {str(error)[-1500:]}"
            if step == "last cell edited" and mode != "cheap":
                indexes = [index for index in result.executed + result.replayed if cells[index - 1][0]]
                if indexes:
                    verdict = "needless", str({index: result.get_reason(index) for index in indexes})
    return verdict


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*")
    parser.add_argument("--modes", default="cheap,expensive,mixed")
    parser.add_argument("--processes", type=int, default=4)
    options, notebooks = parser.parse_args(), load_notebooks()

    def report_verdict(job):
        mode, name = job
        verdict, explanation = check_notebook(notebooks[name], mode)
        print(json.dumps([name, mode, verdict, explanation]), flush=True)
        return f"{mode} {verdict}"

    jobs = [(mode, name) for mode in options.modes.split(",") for name in options.names or notebooks]
    with ThreadPoolExecutor(options.processes) as pool:
        print(json.dumps(collections.Counter(pool.map(report_verdict, jobs)), sort_keys=True))


if __name__ == "__main__":
    main()
