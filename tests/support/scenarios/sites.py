"""Several institutes, each with its own directory and cluster, that exchange bundles."""

import contextlib
import getpass
import sys
from dataclasses import dataclass

from tests.support.notebook_format import nbformat
from tests.support.scenarios.kernels import Kernel
from tests.support.scenarios.processes import PYTHON_MODULE_COMMAND
from tests.support.scenarios.reference import list_results
from tests.support.scenarios.script import require_condition
from tests.support.scenarios.workspace import Workspace, assign_new_ids, dedent_sources, write_notebook


class Site(Workspace):
    timeout, recell_command = 240, PYTHON_MODULE_COMMAND

    def __init__(self, root, name):
        super().__init__(root, name, root / f"{name}-state")


class ClusterSite(Site):
    embedded_worker_count = None
    run_notebook = Site.run_with_report

    def require_output(self, path, *options):
        """Return the standard output of a successful `recell run`."""
        return self.require_command("run", path, *options).stdout.strip()


class NotebookKernel(Kernel):
    """The recell kernel for the saved notebook at `path`. As a context manager, it shuts down at the end."""

    def __init__(self, site, path, name):
        super().__init__(site, "recell", path, {"RECELL_NAME": name})
        self._path = path

    def run_cell(self, index):
        """Execute the cell `index`, counting from 1, and return its standard output."""
        cell = nbformat.read(self._path, 4).cells[index - 1]
        reply = self.execute_cell(cell.source, cell.id)
        require_condition(not reply.error, f"Cell {index} raised {reply.error}")
        streams = [item["content"] for item in reply.messages if item["content"].get("name") == "stdout"]
        return "".join(stream["text"] for stream in streams).strip()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop_kernel()


@dataclass
class AnalysisRun:
    exit_status: int
    results: list
    statuses: dict
    output: str

    def check_success(self):
        require_condition(not self.exit_status, self.output[-2000:])
        return self


class AnalysisSite(Site):
    """One notebook, whose cells report values as `list_results` expects, on an embedded cluster."""

    timeout = 280

    @property
    def notebook_path(self):
        return self.directory / "analysis.ipynb"

    def run_plain(self, *cells):
        """Run `cells` as one script without recell, and return its results."""
        return list_results(self.require_process(sys.executable, "-c", "\n".join(dedent_sources(cells))))

    def run_notebook(self, cells=None):
        """Replace the notebook's cells, if given, but not its metadata, and run it."""
        if cells is not None:
            metadata = nbformat.read(self.notebook_path, 4).metadata if self.notebook_path.exists() else {}
            write_notebook(self.notebook_path, assign_new_ids(dedent_sources(cells)), **metadata)
        result = self.run_with_report(self.notebook_path.name)
        statuses = {cell["index"]: cell["status"] for cell in result.cells}
        return AnalysisRun(result.returncode, list_results(result), statuses, result.stdout + result.stderr)


class Sites:
    def __init__(self, root):
        self.root, self.cleanup = root, contextlib.ExitStack()

    def start_site(self, name, store_count=2, worker_count=2):
        self.cleanup.enter_context((site := ClusterSite(self.root, name)).cleanup)
        site.start_cluster(store_count, worker_count)
        return site

    def create_site(self, name):
        self.cleanup.enter_context((site := AnalysisSite(self.root, name)).cleanup)
        return site

    def transfer_bundle(self, author, partner, *export_options):
        """Export the author's only notebook, and import it into the partner's directory and cluster."""
        bundle_path = self.root / f"{partner.directory.name}-bundle"
        author.require_command("export", f"{getpass.getuser()}/analysis", bundle_path, *export_options)
        partner.require_command("import", bundle_path, "-o", partner.directory)
