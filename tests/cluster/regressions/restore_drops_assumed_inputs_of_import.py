"""After `cluster restore`, a notebook imported since the backup computes on no inputs and commits the result.

Trigger: a partner without the inputs runs `import -o` after the last backup. The coordinator is lost and restored.
  The partner runs the unchanged notebook, which globs its inputs.
Effect: the run exits with 0 and prints 0 instead of 15. Its only hint is the rerun reason "data/0.txt missing".
  Importing again repairs it, but neither the run nor docs/cluster.md says to.
Cause: the notebook still names the namespace, but cluster/imports.py, `load_import_details`, returns empty details
  when the ImportRecord is absent. The absent inputs are then no longer assumed.
--control takes the backup after the import. A run that fails also counts as right.
"""

import shutil

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in, write_notebook

CELLS = ["import glob", "print(sum(int(open(path).read()) for path in glob.glob('data/*.txt')))"]


def check_import(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 0)
    bundle, backup_path, output_directory = (
        cluster.root / name for name in ("bundle", "backup.json", "partner")
    )
    (data_directory := cluster.notebook_directory / "data").mkdir()
    for index in range(3):
        (data_directory / f"{index}.txt").write_text("5")
    write_notebook(cluster.notebook_directory / "heat.ipynb", CELLS)
    cluster.require_command("run", "heat.ipynb")
    cluster.require_command("export", "heat", bundle)
    cluster.require_command("delete", "heat")
    cluster.require_command("gc", "--keep-unused", "0s")
    shutil.rmtree(data_directory)

    cluster.require_command("cluster", "backup", backup_path)
    cluster.require_command("import", bundle, "-o", output_directory)
    expected = cluster.require_command("run", output_directory / "heat.ipynb").stdout.strip()
    if IS_CONTROL:
        cluster.require_command("cluster", "backup", backup_path)
    cluster.require_command("cluster", "down")
    for database_path in (cluster.directory / "data").glob("coordinator.sqlite*"):
        database_path.unlink()
    cluster.require_command("cluster", "restore", backup_path)
    cluster.start_cluster()
    result = cluster.run_command("run", output_directory / "heat.ipynb")
    return expected, expected if result.returncode else result.stdout.strip()


run_in(Deployment, check_import)
