"""A kernel process whose ports belong to its launcher, `controller/kernel_launcher.py`."""

import contextlib
import json
import os
import select
import sys
import threading
import time
from collections.abc import Sequence
from typing import Any, NamedTuple, NoReturn, cast

import zmq
from ipykernel import kernelapp
from traitlets import Instance

from recell.client.session import close_session, find_session
from recell.cluster.store_router import MIN_OUTAGE_DURATION
from recell.notebook.cell_sequence import Step
from recell.notebook.jupyter.preloaded_libraries import connect_stream, predict_modules, preloaded_streams
from recell.notebook.jupyter.saved_notebook import SavedNotebook
from recell.notebook.jupyter.shell import KernelShell
from recell.notebook.jupyter.status_line import REFRESH_INTERVAL
from recell.notebook.preloading.libraries import PreloadedLibraries
from recell.notebook.progress import describe_outage


class KernelIdentity(NamedTuple):
    """What a fork has in common with the first process, from which it takes over.

    To a client, messages with another `session_id` would mean that the kernel has restarted.
    """

    history_session: int = 0
    session_id: str = ""
    notebook_inode: int = 0


class LauncherConnection:
    """The other ends of the pipes of `CellProcess`. With `libraries`, this process is on trial."""

    def __init__(self, request_reader: int, event_writer: int, libraries: PreloadedLibraries | None) -> None:
        for descriptor in (request_reader, event_writer):
            os.set_inheritable(descriptor, False)
        self._request_reader, self._event_writer, self._libraries = request_reader, event_writer, libraries
        self._request_time: float | None = None
        self._trial_lock = threading.Lock()
        if not (request := os.read(request_reader, 4096)):
            os._exit(1)
        self.address, fields = json.loads(request)
        self.inherited_identity = KernelIdentity(*fields)
        KernelShell.inherited_session = self.inherited_identity.history_session

    def report_start(self, shell: KernelShell, notebook: SavedNotebook, has_startup_code: bool) -> None:
        """Offer a trial for the first cell, unless a profile's code would have to precede its imports."""
        self._history = cast(Any, shell.history_manager)
        threading.Thread(target=self._await_choice, name="recell-launcher", daemon=True).start()
        if self._libraries:
            # The notebook may have been renamed since Jupyter named it.
            if has_startup_code or notebook.inode != self.inherited_identity.notebook_inode:
                _exit_process()
            # The other process may record the same input in the same session.
            self._history_cache_size, self._history.db_cache_size = self._history.db_cache_size, sys.maxsize
        document = None if has_startup_code else notebook.load_document()
        source = next(filter(str.strip, document.sources if document else ()), "")
        offer = {
            "source": source,
            "module_names": (module_names := predict_modules(source)),
            "notebook_key": os.path.join(os.getcwd(), os.path.basename(notebook.path)),
            "identity": KernelIdentity(
                self._history.session_number, shell.kernel.session.session, notebook.inode
            ),
        }
        self._send_event("ready", offer if module_names else None)

    def begin_request(self) -> None:
        """Call it where an interrupt gets a reply. Exit if the preloaded libraries have changed by now."""
        if self._libraries and self._libraries.inputs.has_changed():
            _exit_process()
        if self._request_time is None:
            self._request_time = time.monotonic()
            self._send_event("interruptible", True)

    def end_trial(self, restored_steps: Sequence[Step]) -> None:
        """Exit unless `restored_steps` import the preloaded libraries. Only the first call has an effect."""
        with self._trial_lock:
            libraries, self._libraries = self._libraries, None
        if libraries:
            if not libraries.matches_steps(restored_steps):
                _exit_process()
            libraries.apply_variables()
            self._history.db_cache_size = self._history_cache_size
            self._send_event("accepted", True)

    def _send_event(self, name: str, value: object) -> None:
        with open(self._event_writer, "w", closefd=False) as file:
            file.write(f"{json.dumps({name: value})}\n")

    def _is_waiting_for_cluster(self) -> bool:
        if self._request_time is None:
            return False
        is_slow = find_session() is None and time.monotonic() - self._request_time >= MIN_OUTAGE_DURATION
        return is_slow or bool(describe_outage())

    def _await_choice(self) -> None:
        """An outage ends a trial, because only the first process can show it to the user."""
        poller = select.poll()
        poller.register(self._request_reader, select.POLLIN)
        while self._libraries and not poller.poll(REFRESH_INTERVAL * 1000):
            with self._trial_lock:
                if self._libraries and self._is_waiting_for_cluster():
                    os._exit(0)  # Closing the session would wait for the cluster.
        if os.read(self._request_reader, 1) != b"1":
            _exit_process()


class IPKernelApp(kernelapp.IPKernelApp):
    """Its attributes still describe the connection file. Its name is that of a section of `shell.config`."""

    launcher = Instance(LauncherConnection)

    def init_sockets(self) -> None:
        """The launcher encrypts, if the connection file has keys."""
        self.session.session = self.launcher.inherited_identity.session_id or self.session.session
        secret_key, self.curve_secretkey = getattr(self, "curve_secretkey", None), None
        super().init_sockets()  # type: ignore[no-untyped-call]
        self.curve_secretkey = secret_key

    def init_heartbeat(self) -> None:
        """The launcher answers."""

    def init_io(self) -> None:
        if preloaded_streams:
            if self.outstream_class != "ipykernel.iostream.OutStream":
                _exit_process()
            self.outstream_class = f"{connect_stream.__module__}.{connect_stream.__name__}"
        super().init_io()  # type: ignore[no-untyped-call]

    def _bind_socket(self, s: zmq.Socket[bytes], port: int) -> int:
        name = next(
            name for name in ("shell", "stdin", "control", "iopub") if getattr(self, f"{name}_socket") is s
        )
        s.hwm = 0
        if name == "iopub":  # Publish without a subscription, which might arrive after the first output.
            s.xpub_manual = s.invert_matching = 1
        s.connect(f"{self.launcher.address}-{name}")
        s.bind(f"inproc://{name}")  # The debugger connects to the shell's last endpoint.
        return port


def _exit_process() -> NoReturn:
    """No cell has executed in this process."""
    with contextlib.suppress(Exception):
        close_session()
    os._exit(0)
