"""An author's notebook, and a partner who imports it on another cluster."""

import contextlib
import json
import os
from pathlib import Path

from tests.support.cluster import LocalCluster
from tests.support.kernels import start_kernel
from tests.support.notebook_format import nbformat
from tests.support.notebooks import Project

FILE_COUNT = 6


def build_cells(threshold: int = 100) -> list[str]:
    """The results of `load` are intermediates: no variable references them."""
    return [
        "import glob, recell, helpers",
        "paths = sorted(glob.glob('data/*.bin'))",
        "@recell.task\ndef load(path):\n    COUNT('load')\n    return open(path, 'rb').read()\n"
        "@recell.task\ndef clean(raw):\n    COUNT('clean')\n    return helpers.reverse(raw)",
        "fields = clean.map(load.map(paths))",
        f"threshold = {threshold}",
        "@recell.task\ndef count(field, value):\n    COUNT('count')\n    return field.count(value)",
        "total = sum(count.map(fields, value=threshold).result())",
        "with open('total.txt', 'w') as file:\n    print(total, file=file)\nprint(total)",
    ]


def create_author(root: Path, cluster: LocalCluster) -> Project:
    """Return a project with inputs of one blob and of several."""
    author = Project(root)
    author.environment["RECELL_CLUSTER"] = str(cluster.cluster_file)
    author.write_file("helpers.py", "def reverse(data): return data[::-1]")
    for index in range(FILE_COUNT):
        author.write_file(f"data/{index}.bin", os.urandom(20_000 if index else 2_500_000))
    return author


def create_partner(author: Project, cluster: LocalCluster) -> Project:
    """Return an empty project with its own name, directory and client cache."""
    partner = Project(author.root, "partner")
    partner.environment |= {
        "RECELL_CLUSTER": str(cluster.cluster_file),
        "RECELL_HOME": str(author.root / "home"),
    }
    return partner


def run_json(project: Project, *arguments: object) -> dict:
    return json.loads(project.run_command(*arguments, "--json").stdout)


def list_names(project: Project) -> str:
    return project.run_command("list").stdout


@contextlib.contextmanager
def start_saving_kernel(project: Project):
    """Yield a function that saves cells as the project's notebook, and runs them in one Jupyter kernel."""

    def run_cells(sources: list[str], first_index: int = 1) -> None:
        cells = [
            nbformat.v4.new_code_cell(source, id=f"cell-{index}") for index, source in enumerate(sources)
        ]
        nbformat.write(nbformat.v4.new_notebook(cells=cells), project.notebook_path)
        for cell in cells[first_index - 1 :]:
            assert kernel.collect_execution(kernel.send_cell(cell.source, cell.id)).reply["status"] == "ok"

    variables = {"JPY_SESSION_NAME": str(project.notebook_path), "RECELL_NAME": project.name}
    with start_kernel(project.directory, os.environ | project.environment | variables) as kernel:
        yield run_cells
