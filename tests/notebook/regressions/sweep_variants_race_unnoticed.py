"""`sweep` runs variants at once although they change the same paths, and prints wrong values or failures.

--cleared  A cell empties a work directory, the next writes the variant's parts into it, and the last sums the
           directory. The table has the sum of several variants' parts, with the status `complete`, exit status 0
           and no notice.
--failed   Only later variants write one scratch file. One reads another's value and is `complete`; the other
           fails for the removed file. Neither runs again.

--control passes `--jobs 1`.

Cause: `_find_conflicts` (notebook/sweep.py) did not compare a removed tree with the paths below it, and a variant
that failed beside others was not repeated.
"""

# cases: --cleared --failed

import nbformat

from tests.support.scenarios.script import IS_CONTROL, select_case
from tests.support.scenarios.workspace import Workspace, run_in

OPTIONS, CELLS = select_case(
    {
        "--cleared": (
            ["-p", "scale", "1,2,3,4"],
            [
                'shutil.rmtree("work", ignore_errors=True)\nos.makedirs("work", exist_ok=True)',
                'time.sleep(3)\n_ = Path(f"work/part-{scale}.txt").write_text(str(10 * scale))\ntime.sleep(5)',
                'total = sum(int(path.read_text()) for path in Path("work").glob("part-*.txt"))',
            ],
        ),
        "--failed": (
            ["-p", "method", "direct,external", "-p", "scale", "1,4"],
            [
                """
                total = 10 * scale
                if method == "external":
                    time.sleep(scale)
                    Path("scratch.txt").write_text(str(total))
                    time.sleep(6)
                    total = int(Path("scratch.txt").read_text())
                    os.remove("scratch.txt")
                """
            ],
        ),
    }
)


def run_sweep(site):
    del site.environment["RECELL_IGNORE_PATHS"]  # It would make the variants run one at a time.
    imports = "import os, shutil, time\nfrom pathlib import Path"
    site.write_notebook("analysis.ipynb", [imports, 'scale, method = 1, "direct"', *CELLS])
    notebook = nbformat.read(site.directory / "analysis.ipynb", 4)
    notebook.cells[1].metadata["tags"] = ["parameters"]
    nbformat.write(notebook, site.directory / "analysis.ipynb")
    job_count = 1 if IS_CONTROL else 8
    result = site.run_command("sweep", "analysis.ipynb", *OPTIONS, "--show", "total", "--jobs", job_count)
    header, *rows = map(str.split, result.stdout.splitlines())
    scale_index = header.index("scale")
    expected = [[row[scale_index], str(10 * int(row[scale_index])), "complete"] for row in rows]
    return expected, [row[scale_index:-1] for row in rows]


run_in(Workspace, run_sweep)
