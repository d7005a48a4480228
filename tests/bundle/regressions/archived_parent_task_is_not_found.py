"""A parent task gets a second result under an import, after a local notebook has made the same call.

Promise: the first saved result is the answer.
Trigger: a nondeterministic parent, which reads a file and nests a deterministic task of the import, is added to the
imported notebook. A local notebook then makes the same call. From then on, the imported notebook gets
the local result in place of its own. With `--alternate`, the nested task is nondeterministic too, and the parent
executes again each time that the two notebooks take turns.
Cause: a parent's variant includes its task tree under an import, so one key has two entries with equal observations.
`expand_histories` (client/history.py) skips the archived one if the recent one has those observations.
Control: the local notebook does not run.
"""

# cases: default --alternate
# requires: faults

import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.workspace import write_notebook

IS_ALTERNATING = "--alternate" in sys.argv
SOURCES = [
    "import os, recell\n@recell.task\ndef load_sample():\n    return "
    + ("os.urandom(4)" if IS_ALTERNATING else "1"),
    "sample = load_sample.submit().result()",
]
PARENT_CALL = """@recell.task
def fit_model():
    with open({log_path!r}, 'a') as log:
        log.write('x')
    return open({input_path!r}).read(), load_sample.submit().result(), os.urandom(4).hex()
print(fit_model.submit().result()[-1])
run_index = {run_index}"""


def check_results(root, is_control):
    author, partner = (
        Cluster(root, name, options=["--stores", 1, "--workers", 1]).start_cluster() for name in "ab"
    )
    author.require_command(
        "run", write_notebook(root / "author" / "analysis.ipynb", SOURCES), "--name", "analysis"
    )
    author.require_command("export", "analysis", root / "bundle")
    partner.require_command("import", root / "bundle", "--name", "imported")
    input_path, log_path = root / "input.txt", partner.ignored_directory / "executions"
    input_path.write_text("input")
    names = ["imported", "local"] * 3 if IS_ALTERNATING else ["imported", "local", "imported", "imported"]
    results = []
    for run_index, name in enumerate(names):
        if name == "imported" or not is_control:
            source = PARENT_CALL.format(
                log_path=str(log_path), input_path=str(input_path), run_index=run_index
            )
            sources = [*SOURCES, source] if name == "imported" or IS_ALTERNATING else [SOURCES[0], source]
            path = write_notebook(root / name / "analysis.ipynb", sources)
            output = partner.require_command("run", path, "--name", name).strip()
            results += [output] if name == "imported" else []
    if IS_ALTERNATING:
        execution_count = len(log_path.read_text())
        return execution_count <= 2, "at most 2 executions", f"{execution_count} executions"
    expected = results[:1] * len(results)
    return results == expected, expected, results


run_with_faults(check_results)
