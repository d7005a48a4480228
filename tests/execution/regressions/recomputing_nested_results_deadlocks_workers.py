"""Parent tasks that must recompute an absent nested result keep their slots, so the cluster stops for every user.

Promise: a miss means recompute.
Trigger: a partner imports a thin bundle, which omits intermediate results, and reads those of a map whose tasks
nest other tasks. The map has at least as many tasks as the workers have slots. No fault is needed.
Cause: a parent frees its slot only while it waits for a pending task (`release_slot` in client/results.py). Here the
nested call is a hit, and `Lineage.fetch_contents` (client/lineage.py) then waits for its recomputation in the slot.
Control: the map has fewer tasks than there are slots.
"""

# requires: faults

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.workspace import write_notebook

DEFINITION = """import random, recell
@recell.task
def load_field(year):
    return random.Random(year).randbytes(300_000)
@recell.task
def process_year(year):
    return load_field.submit(year).result()[::-1]
@recell.task
def count_bytes(field):
    return len(field)"""
OTHER_USER = "import recell; print(recell.task(lambda: 'finished').submit().result())"


def check_recomputation(root, is_control):
    years = range(1 if is_control else 8)  # The partner's worker has 2 slots.
    sources = [DEFINITION, f"sizes = count_bytes.map(process_year.map({years})).result()"]
    path = write_notebook(root / "analysis.ipynb", sources)
    author = Cluster(root, "author", options=["--stores", 1, "--workers", 1]).start_cluster()
    author.require_command("run", path, "--name", "analysis")
    author.require_command("export", "analysis", root / "bundle", "--thin")
    author.stop_cluster()
    partner = Cluster(root, "partner", store_count=2).start_cluster()
    partner.require_command("import", root / "bundle", "--name", "analysis")
    write_notebook(path, [*sources, f"print(len(process_year.map({years}).result()), 'fields')"])
    result = partner.run_command("run", path, "--name", "analysis", timeout=40)
    actual = [get_last_line(result), get_last_line(partner.run_python(OTHER_USER, timeout=20)) or "timeout"]
    expected = [f"{len(years)} fields", "finished"]
    return actual == expected, expected, actual


run_with_faults(check_recomputation)
