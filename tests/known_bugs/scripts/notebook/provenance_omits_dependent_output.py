"""`uses` omits an output that was computed from the input, and `why` omits that input.

Symptom: `recell uses stations.csv` exits with 0 and does not list `result.txt`, and `recell why result.txt`
lists neither the input nor the cell that read it. A user who corrects the input misses that output.

Triggers and causes (read from the code; --control passes the value through a plain read instead):
--rename       A later cell renames the intermediate file into place. Its record has the source only as a
               volatile reason, so `History.load_reads` has no read of it.
--environment  A cell puts the value into `os.environ`, and a later cell's program reads it. That is an
               observation, and `Lineage` (notebook/provenance/lineage.py) links only files among those.
--link         The later cell reads the intermediate file through a symbolic link. `Lineage` matches files by
               subject, so `why` stops at the link. `uses` finds this one by content.
"""

from tests.support.scenarios.script import IS_CONTROL, select_case
from tests.support.scenarios.workspace import Workspace, run_in

WRITE_DRAFT = (
    'Path("draft.txt").write_text("the mean of the stations is " + Path("stations.csv").read_text())'
)
COPY_DRAFT = 'Path("result.txt").write_text("Result: " + Path({!r}).read_text())'
TRIGGER_CELLS = select_case(
    {
        "--rename": [WRITE_DRAFT, 'os.replace("draft.txt", "result.txt")'],
        "--environment": [
            'os.environ["STATION"] = Path("stations.csv").read_text().strip()',
            "%%bash\necho the selected station is $STATION > result.txt",
        ],
        "--link": [WRITE_DRAFT, 'os.symlink("draft.txt", "latest.txt")', COPY_DRAFT.format("latest.txt")],
    }
)
CELLS = [
    "import os\nfrom pathlib import Path",
    *([WRITE_DRAFT, COPY_DRAFT.format("draft.txt")] if IS_CONTROL else TRIGGER_CELLS),
]


def query_provenance(site):
    site.write_file("stations.csv", "Lindenberg\n")
    site.write_notebook("analysis.ipynb", CELLS)
    site.require_command("run", "analysis.ipynb")
    outputs = {path for run in site.read_json("uses", "stations.csv")["runs"] for path in run["outputs"]}
    inputs = site.read_json("why", "result.txt")["inputs"]
    actual = {
        "uses lists result.txt": "result.txt" in outputs,
        "why lists stations.csv": "stations.csv" in inputs,
    }
    return dict.fromkeys(actual, True), actual


run_in(Workspace, query_provenance)
