"""`recell verify` on the checkpoint of a Jupyter kernel."""

import json

from tests.support.cluster import wait_until
from tests.support.kernels import start_kernel
from tests.support.notebooks import Project, build_notebook

CELLS = ["import matplotlib.pyplot as plt\nx = [1]", "x.append(2)", "plt.plot(x)\nsum(x)"]


def test_kernel_checkpoint_is_compared_in_the_order_of_the_notebook(cluster, tmp_path):
    project, notebook = Project(tmp_path), build_notebook(CELLS) | {"nbformat_minor": 5}
    for index, cell in enumerate(notebook["cells"]):
        cell["id"] = f"c{index}"
    project.notebook_path.write_text(json.dumps(notebook))
    environment = {"JPY_SESSION_NAME": str(project.notebook_path), "RECELL_NAME": project.name}
    with start_kernel(project.directory, environment) as kernel:
        for index in (0, 2, 1, 2):
            kernel.execute_cell(CELLS[index], f"c{index}")
        kernel.execute_cell("is_finished = True", "scratch")
        wait_until(lambda: "is_finished" in project.run_command("show", project.name, exit_code=None).stdout)
    process = project.run_command("verify", project.notebook_path, "--name", project.name, "--json")
    assert [cell["differences"] for cell in json.loads(process.stdout)["cells"]] == [[], [], []]
