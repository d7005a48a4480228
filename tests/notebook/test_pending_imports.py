"""Inspecting a local module before its import is no execution of it."""

from tests.support.notebooks import Project


def test_first_import_after_a_restored_cell_is_no_reload(cluster, tmp_path):
    project = Project(tmp_path)
    project.write_file("model.py", "import time\ndef run_model():\n    time.sleep(1.5)\n    return 45")
    cells = [
        "import sqlite3\nrows = sqlite3.connect(':memory:').execute('select 1').fetchall()",
        "import model\ntotal = model.run_model()",
    ]
    project.run(cells[:1])
    project.run([*cells, "print(total > 30)"])
    assert project.run([*cells, "print(total > 50)"]).executed == [3]
