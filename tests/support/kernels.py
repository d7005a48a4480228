"""A client of one Jupyter kernel process."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from jupyter_client.kernelspec import KernelSpecManager
from jupyter_client.manager import KernelManager

from tests.support.jupyter_config import jupyter_config

# The import applies that configuration to this process, and these variables to a Jupyter application.
RESERVED_PORT_VARIABLES = {"JUPYTER_CONFIG_PATH": str(Path(jupyter_config.__file__).parent)}
JUPYTER_DATA_DIRECTORY = Path(__file__).parents[2] / "share" / "jupyter"
TIMEOUT = 120


@dataclass
class Execution:
    """`outputs` has (message type, content) pairs, and `status_lines` recell's own displays."""

    reply: dict
    outputs: list[tuple[str, dict]]
    status_lines: list[dict]

    @property
    def text(self) -> str:
        return "".join(
            content.get("text") or content.get("data", {}).get("text/plain", "")
            for _, content in self.outputs
        )

    @property
    def status(self) -> str:
        return self.status_lines[-1]["metadata"]["recell"].get("status", "running")

    @property
    def status_text(self) -> str:
        return self.status_lines[-1]["data"]["text/plain"] if self.status_lines else ""


class Kernel:
    def __init__(self, manager: KernelManager) -> None:
        self.manager = manager
        self.client = manager.client()

    def send_cell(self, code: str, cell_id: str = "") -> str:
        content = {
            "code": code,
            "silent": False,
            "store_history": True,
            "allow_stdin": True,
            "stop_on_error": False,
        }
        message = self.client.session.msg("execute_request", content, metadata={"cellId": cell_id})
        self.client.shell_channel.send(message)
        return message["header"]["msg_id"]

    def collect_execution(self, request_id: str) -> Execution:
        execution = Execution({}, [], [])
        while True:
            message = self.client.get_iopub_msg(timeout=TIMEOUT)
            content = message["content"]
            if message["parent_header"].get("msg_id") != request_id:
                continue
            if content.get("execution_state") == "idle":
                # A slow start leaves replies to repeated kernel_info requests in the channel.
                replies = iter(lambda: self.client.get_shell_msg(timeout=TIMEOUT), None)
                reply = next(item for item in replies if item["parent_header"]["msg_id"] == request_id)
                execution.reply = reply["content"]
                return execution
            if "recell" in content.get("metadata", {}):
                execution.status_lines.append(content)
            elif message["msg_type"] not in ("status", "execute_input"):
                execution.outputs.append((message["msg_type"], content))

    def execute_cell(self, code: str, cell_id: str = "", expected_status: str = "ok") -> Execution:
        execution = self.collect_execution(self.send_cell(code, cell_id))
        assert execution.reply["status"] == expected_status, "\n".join(
            [execution.reply.get("evalue", ""), *execution.reply.get("traceback", ()), execution.text]
        )
        return execution


@contextlib.contextmanager
def start_kernel(
    directory: Path,
    environment: dict[str, str],
    kernel_name: str = "recell",
    launcher: Path | None = None,
    stderr: IO | None = None,
) -> Iterator[Kernel]:
    """Yield a ready kernel. The script `launcher`, if given, runs the kernel's module."""
    specifications = KernelSpecManager(kernel_dirs=[str(JUPYTER_DATA_DIRECTORY / "kernels")])
    with tempfile.TemporaryDirectory() as socket_directory:
        manager = KernelManager(
            kernel_name=kernel_name,
            kernel_spec_manager=specifications,
            transport="ipc",
            ip=f"{socket_directory}/kernel",
        )
        if launcher:
            command = manager.kernel_spec.argv
            command[1 : command.index("-m") + 1] = ["-P", str(launcher)]
        # Kernels that share IPython's history database can time out on its lock.
        environment = {**os.environ, "IPYTHONDIR": f"{socket_directory}/ipython", **environment}
        manager.start_kernel(cwd=str(directory), env=environment, stderr=stderr)
        kernel = Kernel(manager)
        try:
            kernel.client.start_channels()
            kernel.client.wait_for_ready(TIMEOUT)
            yield kernel
        finally:
            kernel.client.stop_channels()
            manager.shutdown_kernel()
