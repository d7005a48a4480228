"""Drives the recell kernel and ipykernel as a Jupyter front end does."""

import contextlib
import ctypes
import os
import re
import time
from dataclasses import dataclass, field

import psutil
from jupyter_client import KernelManager

from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import SetupError
from tests.support.scenarios.workspace import Workspace, write_notebook

TIMEOUT = 200
PR_SET_CHILD_SUBREAPER = 36


@dataclass
class Reply:
    """`output` has standard output and the displayed value. `status_line` is recell's line under the cell."""

    status: str = ""
    output: str = ""
    stderr: str = ""
    error: str = ""
    status_line: str = ""
    content: dict = field(default_factory=dict)
    messages: list = field(default_factory=list)


class Kernel:
    def __init__(self, site, kernel_name, notebook_path, environment):
        self.manager = KernelManager(kernel_name=kernel_name, transport="ipc")
        self.manager.ip = str(site.root / f"kernel-{os.urandom(4).hex()}")
        self.manager.connection_file = f"{self.manager.ip}.json"
        self._log = open(site.root / "kernel.log", "ab")  # noqa: SIM115
        self.manager.start_kernel(
            cwd=str(notebook_path.parent),
            env=site.environment | {"JPY_SESSION_NAME": str(notebook_path)} | environment,
            stdout=self._log,
            stderr=self._log,
        )
        self.client = self.manager.client()
        site.cleanup.callback(self.stop_kernel, is_killed=True)
        self.client.start_channels()
        self.client.wait_for_ready(TIMEOUT)
        self._messages, self._replies = {}, {}

    def send_cell(self, code, cell_id=None, **options):
        content = {"code": code, "silent": False, "store_history": True, "user_expressions": {}}
        content |= {"allow_stdin": False, "stop_on_error": False} | options
        message = self.client.session.msg(
            "execute_request", content, metadata={"cellId": cell_id} if cell_id else {}
        )
        self.client.shell_channel.send(message)
        return message["header"]["msg_id"]

    def wait_until_idle(self, request_id, timeout=TIMEOUT):
        messages = self._messages.setdefault(request_id, [])
        deadline = time.monotonic() + timeout
        while not any(item["content"].get("execution_state") == "idle" for item in messages):
            message = self.client.get_iopub_msg(timeout=max(deadline - time.monotonic(), 0.01))
            self._messages.setdefault(message["parent_header"].get("msg_id"), []).append(message)
        return messages

    def receive_reply(self, request_id, timeout=TIMEOUT):
        reply = Reply(messages=self.wait_until_idle(request_id, timeout))
        while request_id not in self._replies:
            message = self.client.get_shell_msg(timeout=min(timeout, 30))
            self._replies[message["parent_header"].get("msg_id")] = message["content"]
        reply.content = self._replies[request_id]
        reply.status = reply.content["status"]
        for message in reply.messages:
            kind, content = message["msg_type"], message["content"]
            if kind == "stream" and content["name"] == "stdout":
                reply.output += content["text"]
            elif kind == "stream":
                reply.stderr += content["text"]
            elif kind == "execute_result":
                reply.output += content["data"].get("text/plain", "")
            elif kind == "error":
                reply.error += f"{content['ename']}: {content['evalue']}"
            elif kind in ("display_data", "update_display_data") and content.get("transient"):
                reply.status_line = content["data"].get("text/plain", "")
        reply.output = reply.output.strip()
        return reply

    def execute_cell(self, code, cell_id=None, **options):
        return self.receive_reply(self.send_cell(code, cell_id, **options))

    def execute_cells(self, sources, first_index=1):
        """Execute `sources` with the cell ids of `JupyterSite.write_notebook`, and return the last reply."""
        for index, source in enumerate(sources, first_index):
            reply = self.execute_cell(source, f"cell-{index}")
            if reply.status != "ok":
                raise SetupError(f"cell {index} failed: {reply.error} {reply.stderr}")
        return reply

    def move_slider(self, reply, value):
        """Send the front end's message for a new `value` of the IntSlider that `reply` displayed."""
        models = [item["content"] for item in reply.messages if item["msg_type"] == "comm_open"]
        (comm_id,) = [
            item["comm_id"] for item in models if item["data"]["state"]["_model_name"] == "IntSliderModel"
        ]
        data = {"method": "update", "state": {"value": value}, "buffer_paths": []}
        message = self.client.session.msg("comm_msg", {"comm_id": comm_id, "data": data})
        self.client.shell_channel.send(message)
        self.wait_until_idle(message["header"]["msg_id"])

    def stop_kernel(self, is_killed=False):
        if self.manager.has_kernel:
            self.client.stop_channels()
            self.manager.shutdown_kernel(now=is_killed)
            self._log.close()


class JupyterSite(Workspace):
    timeout = TIMEOUT

    def __init__(self, root):
        super().__init__(root)
        self.environment |= {
            "XDG_CACHE_HOME": str(root / "cache"),
            "OMP_NUM_THREADS": "1",
            "OPENBLAS_NUM_THREADS": "1",
        }
        # Detached processes, such as the embedded clusters of every RECELL_HOME, then remain descendants.
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        self.cleanup = contextlib.ExitStack()
        self.cleanup.callback(kill_descendants)

    def write_notebook(self, sources, name="analysis.ipynb"):
        """`sources` is a dictionary by cell id, or a list whose ids are cell-1, cell-2 and so on."""
        if not isinstance(sources, dict):
            sources = {f"cell-{index}": source for index, source in enumerate(sources, 1)}
        write_notebook(self.directory / name, sources)

    def start_kernel(self, kernel_name="recell", name="analysis.ipynb", **variables):
        return Kernel(self, kernel_name, self.directory / name, variables)

    def evaluate_in_checkpoint(self, expression, cell_index=None, name="analysis"):
        """Return the printed value of `expression`, which uses `checkpoint`, or the error message."""
        code = (
            f"import recell; checkpoint = recell.load_checkpoint({name!r}, {cell_index}); print({expression})"
        )
        return get_last_line(self.run_python("-c", code))

    def run_notebook(self, name="analysis.ipynb", *options, **variables):
        """Return the standard output of `recell run`, and the status of each cell."""
        result = self.run_with_report(name, "--name", "batch", *options, **variables)
        if result.returncode:
            output = re.sub(r"\x1b\[[0-9;]*m", "", result.stdout + result.stderr)
            return f"exit status {result.returncode}: {output[-600:]}", []
        return result.stdout.strip(), [cell["status"] for cell in result.cells]


def kill_descendants():
    while processes := psutil.Process().children(recursive=True):
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        psutil.wait_procs(processes, timeout=1)
