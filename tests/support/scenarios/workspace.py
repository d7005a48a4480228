"""A project directory with a private cluster."""

import contextlib
import os
import shutil
import textwrap
import uuid

from tests.support.notebook_format import nbformat
from tests.support.scenarios.processes import TIMEOUT_STATUS, ProcessRunner, create_root
from tests.support.scenarios.script import exit_with_outcome, require_condition


def write_file(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content if isinstance(content, bytes) else content.encode())
    return path


def replace_text(path, old_text, new_text):
    require_condition(old_text in (text := path.read_text()), f"{path} does not contain {old_text!r}")
    path.write_text(text.replace(old_text, new_text))


def write_notebook(path, sources, **metadata):
    """`sources` is a dictionary by cell id, or a list whose cells get the ids cell-0, cell-1 and so on."""
    if not isinstance(sources, dict):
        sources = {f"cell-{index}": source for index, source in enumerate(sources)}
    cells = [nbformat.v4.new_code_cell(source, id=cell_id) for cell_id, source in sources.items()]
    return write_file(path, nbformat.writes(nbformat.v4.new_notebook(cells=cells, metadata=metadata)) + "\n")


def assign_new_ids(sources):
    return {uuid.uuid4().hex[:8]: source for source in sources}


def dedent_sources(sources):
    return [textwrap.dedent(source).strip() for source in sources]


def fill_disk(path):
    """Create the file `path` with a size that leaves no space on its file system."""
    with open(path, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(path).free - (4 << 20))
    with open(path, "ab", buffering=0) as file, contextlib.suppress(OSError):
        for _ in range(4096):
            file.write(bytes(4096))


class Workspace(ProcessRunner):
    """Programs run in `directory`. They use an embedded cluster until `start_cluster`."""

    embedded_worker_count = 2

    def __init__(self, root, directory_name="project", state_directory=None):
        super().__init__(root, state_directory)
        self.directory, self.cluster_directory = root / directory_name, self.state_directory / "cluster"
        self.directory.mkdir()
        if self.embedded_worker_count:
            self.environment["RECELL_WORKERS"] = str(self.embedded_worker_count)
        self.cleanup.callback(self.run_command, "cluster", "down", cwd=root)

    @property
    def working_directory(self):
        return self.directory

    def start_cluster(self, store_count, worker_count):
        options = ["--dir", self.cluster_directory]
        try:
            self.require_command(
                "cluster", "up", *options, "--stores", store_count, "--workers", worker_count
            )
        finally:
            self.environment["RECELL_CLUSTER"] = str(self.cluster_directory / "cluster.toml")

    def mount_tmpfs(self, path, size_mib):
        """Needs `enter_mount_namespace`."""
        path.mkdir(parents=True, exist_ok=True)
        self.require_process("mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", path)
        self.cleanup.callback(self.run_process, "umount", "--lazy", path)
        self.cleanup.callback(self.run_command, "cluster", "down")

    def write_file(self, name, text):
        write_file(self.directory / name, textwrap.dedent(text))

    def read_file(self, name):
        """Return the text of the file `name`, or None if it is absent."""
        path = self.directory / name
        return path.read_text() if path.is_file() else None

    def write_notebook(self, name, sources):
        write_notebook(self.directory / name, assign_new_ids(dedent_sources(sources)))

    def list_backups(self):
        return sorted(path for path in (self.home / "backups").rglob("*") if path.is_file())

    def find_log_lines(self, text):
        """Return the lines of the nodes' logs that contain `text`."""
        paths = [*self.root.glob("*/logs/*.log"), *self.root.glob("home/*/logs/*.log")]
        return [
            line for path in paths for line in path.read_text(errors="replace").splitlines() if text in line
        ]


class TaskWorkspace(Workspace):
    timeout = 120


class LoadWorkspace(Workspace):
    """For scenarios in which a timeout is an outcome to compare, and not a failure of the set-up."""

    timeout, timeout_status = 150, TIMEOUT_STATUS


def run_in(workspace_class, scenario, *arguments):
    """Call `scenario(workspace, *arguments)`, and exit as `exit_with_outcome` does."""

    def get_outcome():
        with create_root() as root, (workspace := workspace_class(root)).cleanup:
            return scenario(workspace, *arguments)

    exit_with_outcome(get_outcome)
