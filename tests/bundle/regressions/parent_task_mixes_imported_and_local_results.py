"""A parent task's result crosses between an import and the cluster's own notebooks, with its nested results.

Promise: only a notebook under the import sees its results.
Trigger: a nondeterministic task has one result in an import and another in the cluster. A cell with a new parent
task, which nests that call, is added to the imported notebook and then to the local one. The local notebook gets the
author's sample from the parent, and its own from a direct call. With `--reverse`, the imported notebook runs second
and gets the local sample.
Cause: the parent's key omits both the namespace and the nested results, its entry is published to the shared
namespace, and `Resolver._match_candidates` (client/resolver.py) accepts it without checking `entry.tasks`.
Control: the task is not nested: the new cell passes its Ref as an argument.
"""

# cases: default --reverse
# requires: faults

import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition
from tests.support.scenarios.workspace import write_notebook

SOURCES = [
    "import os, recell\n@recell.task\ndef draw_sample():\n    return os.urandom(4).hex()",
    "sample = draw_sample.submit().result()\nprint(sample)",
]
NESTED_CALL = """@recell.task
def describe_sample():
    return draw_sample.submit().result()
print(sample, describe_sample.submit().result())"""
ARGUMENT_CALL = """@recell.task
def describe_sample(value):
    return value
print(sample, describe_sample.submit(draw_sample.submit()).result())"""


def check_isolation(root, is_control):
    options = ["--stores", 1, "--workers", 1]
    path = write_notebook(root / "author" / "analysis.ipynb", SOURCES)
    author = Cluster(root, "author-cluster", options=options)
    author.start_nodes()
    samples = {"imported": author.require_command("run", path, "--name", "analysis").strip()}
    author.require_command("export", "analysis", root / "bundle")
    author.stop_cluster()
    partner = Cluster(root, "partner-cluster", options=options)
    partner.start_nodes()
    path = write_notebook(root / "local" / "analysis.ipynb", SOURCES)
    samples["local"] = partner.require_command("run", path, "--name", "local").strip()
    require_condition(samples["local"] != samples["imported"], "both clusters drew the same sample")
    partner.require_command("import", root / "bundle", "--name", "imported", "-o", root / "imported")
    expected, actual = {}, {}
    for name in sorted(samples, reverse="--reverse" in sys.argv):
        path = write_notebook(
            root / name / "analysis.ipynb", [*SOURCES, ARGUMENT_CALL if is_control else NESTED_CALL]
        )
        expected[name] = f"{samples[name]} {samples[name]}"
        actual[name] = get_last_line(partner.run_command("run", path, "--name", name))
    return actual == expected, expected, actual


run_with_faults(check_isolation)
