"""A new import of a bundle restores the values that a deleted import of it recomputed, instead of the author's.

Promise: BUNDLE-1, BRIEF-4, BUNDLE-18.
Trigger: one user imports a bundle, invalidates a cell, runs the notebook and deletes it. After a `gc` cycle with the
default retention, another user imports the bundle under another name, and runs it unchanged.
Cause: `gc` removes the import's record at once, but keeps the entries of its namespace for 14 days.
`Importer._choose_namespace` (bundle/importer.py) takes a namespace without a record to be unused. Its RETIRED keys
then suppress the bundle's entries, and its recomputed cells answer.
Control: no `gc`.
"""

from harness import Cluster, get_last_line, require_condition, run_scenario, write_notebook

DEFINITIONS = """import os, recell
@recell.task
def draw_sample(index):
    return os.urandom(4).hex()"""


def check_second_import(root, is_control):
    options = ["--stores", 1, "--workers", 1]
    author = Cluster(root, "author", options=options).start_cluster()
    sources = [DEFINITIONS, "samples = draw_sample.map(range(3)).result()", "print(samples)"]
    author.require_command("run", write_notebook(root / "original" / "study.ipynb", sources))
    expected = author.require_python("import recell; print(recell.load_checkpoint('study')['samples'])")
    author.require_command("export", "study", root / "bundle")
    author.stop_cluster()
    partner = Cluster(root, "partner", options=options).start_cluster()
    partner.require_command("import", root / "bundle", "--name", "bob/study", "-o", root / "bob")
    partner.require_command("invalidate", "bob/study", "--cell", 2)
    recomputed = partner.require_command("run", root / "bob" / "study.ipynb", "--name", "bob/study").strip()
    require_condition(recomputed != expected, "invalidate had no effect")
    partner.require_command("delete", "bob/study")
    if not is_control:
        partner.require_command("gc")
    partner.require_command("import", root / "bundle", "--name", "carol/study", "-o", root / "carol")
    result = partner.run_command("run", root / "carol" / "study.ipynb", "--name", "carol/study")
    print(f"recomputed under the deleted import: {recomputed}\n{result.stderr}")
    return get_last_line(result) == expected, expected, get_last_line(result)


run_scenario(check_second_import)
