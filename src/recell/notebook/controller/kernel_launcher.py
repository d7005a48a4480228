"""The process that Jupyter starts for a kernel (journal/forked-kernels.md).

It binds the kernel's ports, and relays messages, signals and the exit status. The first kernel process has no
libraries. If the first request that runs code is the notebook's first cell, a fork of the server with that
cell's libraries gets a trial. It takes over if it restores the cell, and otherwise exits unnoticed.
"""

import contextlib
import json
import os
import resource
import signal
import threading
import time
from typing import Any, NoReturn

import zmq

from recell.notebook.controller import kernel_channels as channels
from recell.notebook.controller.launcher import CellProcess
from recell.notebook.controller.servers import Servers, get_mode
from recell.notebook.controller.signals import FORWARDED_SIGNALS

# In seconds. The servers start once the kernel has been idle for IDLE_DELAY, so that they delay no cell.
IDLE_DELAY = 0.3
TRIAL_TIMEOUT = 10.0
_SERVER_START_TIMEOUT = 30.0
_CANDIDATE_TIMEOUT = 1800.0
# For this long after its exit, the last messages of a kernel process may be on their way.
_DRAIN_TIMEOUT = 0.02
# Of the launcher's time, for repeated requests to a server.
_MAX_BLOCKED_FRACTION = 0.05


class _KernelProcess:
    """`events` has the value of each event of `process` so far, by name. The last one is "exited".

    `identity` is the `KernelIdentity` that the first process has reported, or empty for that process.
    """

    def __init__(self, process: CellProcess, context: zmq.Context[channels.Socket], identity: list[Any]):
        self.process, self.events, self._partial_line = process, dict[str, Any](), b""
        address = f"ipc://@recell-kernel-{os.urandom(16).hex()}"
        self.sockets = channels.bind_private_sockets(context, address)
        with contextlib.suppress(BrokenPipeError):  # "exited" follows.
            os.write(process.request_writer, json.dumps([address, identity]).encode())
        threading.Thread(target=self._report_exit, daemon=True).start()

    def read_events(self) -> None:
        *lines, self._partial_line = (self._partial_line + os.read(self.process.event_reader, 2**16)).split(
            b"\n"
        )
        for line in lines:
            with contextlib.suppress(ValueError):  # The process died while it wrote the line.
                self.events |= json.loads(line)

    def send_signal(self, number: int) -> None:
        """Jupyter signals a kernel's process group."""
        if "exited" not in self.events:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.process_id, number)

    def report_choice(self, is_chosen: bool) -> None:
        with contextlib.suppress(BrokenPipeError):
            os.write(self.process.request_writer, b"1" if is_chosen else b"0")

    def _report_exit(self) -> None:
        os.write(self.process.event_writer, b'\n{"exited": %d}\n' % self.process.wait_for_exit()[0])


class KernelLauncher:
    """Serves the `connection` file with the unused `process`, until that or the Jupyter server exits."""

    def __init__(self, servers: Servers, process: CellProcess, connection: dict[str, Any]) -> None:
        self._servers, self._parent_id, self._context = servers, os.getppid(), zmq.Context[channels.Socket]()
        self._sockets = channels.bind_public_sockets(self._context, connection)
        process.wait_for_start()
        self._kernel = _KernelProcess(process, self._context, [])
        # The fork with libraries before its trial, and during it.
        self._candidate: _KernelProcess | None = None
        self._trial: _KernelProcess | None = None
        self._start_time, self._next_fork_age = time.monotonic(), 0.0
        self._is_chosen, self._needs_servers, self._is_shutting_down = False, True, False
        # Of the shell's unfinished requests. They are tracked until the choice and the start of the servers.
        self._pending_ids: set[str] = set()
        self._defers_interrupts = self._has_deferred_interrupt = self._cancels_trial = False
        for number in FORWARDED_SIGNALS:
            if signal.getsignal(number) is not signal.SIG_IGN:
                signal.signal(number, lambda number, frame: self._handle_signal(number))

    def relay_messages(self) -> NoReturn:
        while "exited" not in self._kernel.events:
            if os.getppid() != self._parent_id:
                os._exit(1)
            is_idle = not self._poll_sockets(IDLE_DELAY)
            if is_idle and self._needs_servers and "ready" in self._kernel.events and not self._pending_ids:
                self._start_servers()
            if self._defers_interrupts and "interruptible" in self._kernel.events:
                self._defers_interrupts = False
                if self._has_deferred_interrupt:
                    self._kernel.send_signal(signal.SIGINT)
            if "ready" in self._kernel.events and not self._is_chosen:
                self._prepare_candidate()
        if not self._is_shutting_down:  # Jupyter kills the group of a dead kernel, but knows only this one's.
            with contextlib.suppress(OSError):
                os.killpg(self._kernel.process.process_id, signal.SIGKILL)
        while self._poll_sockets(_DRAIN_TIMEOUT):
            pass
        self._context.destroy()
        if (status := self._kernel.events["exited"]) < 0:
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # The kernel process has dumped its own.
            with contextlib.suppress(OSError):  # SIGKILL has no handler.
                signal.signal(-status, signal.SIG_DFL)
            signal.raise_signal(-status)
        os._exit(status)

    def _poll_sockets(self, timeout: float) -> bool:
        """Handle what arrives within `timeout` seconds. Return whether there was an event or a message."""
        kernel, trial = self._kernel, self._trial
        processes: dict[Any, _KernelProcess] = {
            item.process.event_reader: item for item in (kernel, self._candidate) if item
        }
        is_serving = "ready" in kernel.events and "exited" not in kernel.events
        names = [name for name in self._sockets if is_serving and not (trial and name == "shell")]
        requests = {self._sockets[name]: name for name in names}
        responses = {socket: name for name, socket in kernel.sockets.items()}
        items: list[tuple[Any, int]] = zmq.zmq_poll(
            [(item, zmq.POLLIN) for item in (*processes, *responses, *requests)], int(timeout * 1000)
        )
        for item, _ in items:
            if item in processes:
                processes[item].read_events()
            elif item in responses:
                self._forward_response(responses[item], item.recv_multipart())
            elif self._forward_request(requests[item], item.recv_multipart()):
                break  # The trial has polled since.
        return any(requests.get(item) != "hb" for item, _ in items)

    def _forward_response(self, channel: str, frames: list[bytes]) -> None:
        self._sockets[channel].send_multipart(frames)
        is_tracked = channel == "iopub" and self._pending_ids
        if is_tracked and channels.decode_part(frames, "content").get("execution_state") == "idle":
            self._pending_ids.discard(str(channels.decode_part(frames, "parent_header").get("msg_id")))

    def _forward_request(self, channel: str, frames: list[bytes]) -> bool:
        """Return whether the kernel process was chosen for this request."""
        if channel == "hb":
            self._sockets[channel].send_multipart(frames)
            return False
        was_chosen, header = self._is_chosen, channels.decode_part(frames, "header")
        self._is_shutting_down |= (message_type := header.get("msg_type")) == "shutdown_request"
        if channel in ("shell", "control") and (self._needs_servers or self._trial or not was_chosen):
            content = channels.decode_part(frames, "content")
            is_debugging = message_type == "debug_request" and content.get("command") != "debugInfo"
            if is_debugging or message_type in ("execute_request", "interrupt_request", "shutdown_request"):
                if self._trial:
                    self._cancels_trial = True
                    self._has_deferred_interrupt |= message_type == "interrupt_request"
                elif not was_chosen and self._choose_process(frames, content):
                    return True
            if channel == "shell":
                self._pending_ids.add(str(header.get("msg_id")))
        channels.send_frames(self._kernel.sockets[channel], frames)
        return self._is_chosen != was_chosen

    def _choose_process(self, frames: list[bytes], content: dict[str, Any]) -> bool:
        """Return whether a fork with libraries has taken over, and has the request `frames`."""
        self._is_chosen, first_kernel, offer = True, self._kernel, self._get_offer()
        if offer and content.get("code") == offer["source"] and not content.get("silent"):
            self._defers_interrupts = True
            self._candidate = self._candidate or self._fork_candidate()
            if self._candidate:
                self._run_trial(self._candidate, frames)
            self._needs_servers |= self._kernel is first_kernel
        if unused_process := self._candidate if self._kernel is first_kernel else first_kernel:
            unused_process.report_choice(False)
        self._kernel.report_choice(True)
        self._candidate = None
        return self._kernel is not first_kernel

    def _prepare_candidate(self) -> None:
        """Fork it ahead of the first request, once its server is ready. Discard one that stays unused."""
        age = time.monotonic() - self._start_time
        if self._candidate and age > _CANDIDATE_TIMEOUT:
            self._candidate.report_choice(False)
            self._candidate = None
        elif not self._candidate and self._next_fork_age <= age < _SERVER_START_TIMEOUT:
            self._candidate = self._fork_candidate()
            # A server that refuses may first check its files, and no message is relayed meanwhile.
            duration = time.monotonic() - self._start_time - age
            self._next_fork_age = age + max(IDLE_DELAY, duration / _MAX_BLOCKED_FRACTION)

    def _fork_candidate(self) -> _KernelProcess | None:
        if not (offer := self._get_offer()):
            return None
        process = CellProcess(self._servers, [], offer["notebook_key"])
        process.wait_for_start()
        if process.process_id:
            return _KernelProcess(process, self._context, offer["identity"])
        process.close_pipes()
        return None

    def _run_trial(self, trial: _KernelProcess, frames: list[bytes]) -> None:
        """The messages of `trial` stay queued until it takes over, and so do later requests to the shell."""
        self._trial, deadline, is_sent = trial, time.monotonic() + TRIAL_TIMEOUT, False
        while not trial.events.keys() & {"accepted", "exited"}:
            if self._cancels_trial or self._has_deferred_interrupt or time.monotonic() > deadline:
                trial.send_signal(signal.SIGKILL)
                self._cancels_trial = True
            elif "ready" in trial.events and not (is_sent or self._pending_ids):
                channels.send_frames(trial.sockets["shell"], frames)
                is_sent = True
            self._poll_sockets(0.05)
        if "accepted" in trial.events and not self._cancels_trial:
            self._kernel = trial
            self._pending_ids.add(str(channels.decode_part(frames, "header").get("msg_id")))
        self._trial = None

    def _get_offer(self) -> dict[str, Any] | None:
        """Return what the kernel process has reported of the notebook's first cell, if it has libraries."""
        return self._kernel.events["ready"] if get_mode() == "libraries" else None

    def _start_servers(self) -> None:
        self._needs_servers = False
        with contextlib.suppress(OSError):
            self._servers.start_server()
        if offer := self._get_offer():
            with contextlib.suppress(OSError):
                self._servers.start_server(offer["notebook_key"], tuple(offer["module_names"]), True)

    def _handle_signal(self, number: int) -> None:
        if number == signal.SIGINT and self._defers_interrupts:
            self._has_deferred_interrupt = True
        else:
            self._cancels_trial |= self._defers_interrupts
            self._kernel.send_signal(number)
