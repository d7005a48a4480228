"""Finding, using and starting the preload servers that fork cell processes (journal/preload-servers.md).

A fork inherits its server's credentials, limits, control group and variables, and it can join the command's
process group and terminal only within one session. A server is therefore named by a digest of all those,
and serves only commands that have the same. Each Jupyter kernel has a session of its own, so the servers of
kernels belong to the Jupyter server instead, whose process id is `jupyter_id` here.
This module is on the path of every run, so it imports little.
"""

import _socket
import marshal
import os
import sys
from _blake2 import blake2b

from recell.notebook.controller.server_delay import end_delay, wait_for_idle_processor

# Has the listening descriptor of a new server, and what it preloads.
SERVER_VARIABLE = "_RECELL_PRELOAD_SERVER"
MODE_VARIABLE = "RECELL_PRELOAD"
MODES = ("libraries", "engine", "off")
# No preloaded module keeps the value of one of these, so each request has its own.
REQUEST_VARIABLES = (
    *(b"RECELL_CLUSTER", b"RECELL_HOME", b"RECELL_IGNORE_PATHS", b"RECELL_NAME", b"RECELL_PRELOAD"),
    *(b"OLDPWD", b"PWD", b"_"),
)
# A server of kernels has no initialized shell, which would keep these.
KERNEL_REQUEST_VARIABLES = (*REQUEST_VARIABLES, b"IPYTHONDIR", b"JPY_SESSION_NAME")
MAX_DESCRIPTOR_COUNT = 253  # SCM_MAX_FD
MAX_MESSAGE_SIZE = 2**17
# In seconds. A server examines its modules' files before it answers.
REPLY_TIMEOUT = 10.0

_INHERITED_FIELDS = (
    *(b"Umask", b"Uid", b"Gid", b"Groups", b"SigBlk", b"Cap", b"NoNewPrivs", b"Seccomp"),
    *(b"Cpus_allowed:", b"Mems_allowed:", b"THP_enabled", b"TracerPid"),
)
_INHERITED_FILES = ("cgroup", "limits", "oom_score_adj", "personality", "attr/current")
_INHERITED_LINKS = ("root", *(f"ns/{name}" for name in ("cgroup", "ipc", "mnt", "net", "pid", "user", "uts")))


def get_mode() -> str:
    return os.environ.get(MODE_VARIABLE) or MODES[0]


class Servers:
    """Those that can serve this command. `find_servers` returns an instance.

    A `notebook_path` selects the server with that notebook's libraries, and "" the one with only the engine.
    """

    def __init__(self, attributes: bytes, jupyter_id: int) -> None:
        self._jupyter_id, self._request_names = jupyter_id, get_request_variables(jupyter_id)
        self._command = [sys.executable, *sys.orig_argv[1 : len(sys.orig_argv) - len(sys.argv) + 1]]
        self._environment = dict(os.environb) | {b"PYTHONHASHSEED": b"0"}
        variables = sorted(item for item in self._environment.items() if item[0] not in self._request_names)
        directory = "" if all(map(os.path.isabs, sys.path)) else os.getcwd()
        self._key = repr((attributes, self._command, sys.path, directory, variables))

    def request_fork(self, notebook_path: str, pipes: list[int]) -> _socket.socket | None:
        """Ask for a cell process with `pipes` and this one's inheritable descriptors, if the server runs.

        The connection receives the process id, and later its exit status. It ends if the server refuses.
        """
        if (connection := connect_to_server(self._get_address(notebook_path))) is None:
            return None
        inherited, variables = _list_inheritable_descriptors(), os.environb
        request = (
            "fork",
            inherited,
            0 if self._jupyter_id else os.getpgrp(),
            sys.argv,
            sys.orig_argv,
            {name: variables[name] for name in self._request_names if name in variables},
        )
        directory = os.open(".", os.O_PATH)
        data = b"".join(item.to_bytes(4, sys.byteorder) for item in (*inherited, *pipes, directory))
        try:
            connection.sendmsg([marshal.dumps(request)], [(_socket.SOL_SOCKET, _socket.SCM_RIGHTS, data)])
            return connection
        except OSError:  # The server has exited, or there are too many descriptors or arguments.
            connection.close()
            return None
        finally:
            os.close(directory)

    def start_server(
        self, notebook_path: str = "", module_names: tuple[str, ...] = (), replaces_server: bool = False
    ) -> None:
        """Start it in the background, unless it runs. Raises OSError.

        If `replaces_server`, one that has other `module_names` exits first.
        """
        address = self._get_address(notebook_path)
        if replaces_server and (connection := connect_to_server(address)):
            connection.send(marshal.dumps(("replace", module_names)))
            connection.recv(1)  # A server with other modules has released its address by now.
            connection.close()
        end_delay(address)  # A second run shows that a server is needed.
        listener = _socket.socket(_socket.AF_UNIX, _socket.SOCK_SEQPACKET)
        try:
            listener.bind(address)  # It fails if a server runs or starts. Only a ready one listens.
            actions: list[tuple[int, ...] | tuple[int, int, str, int, int]] = [
                *((os.POSIX_SPAWN_CLOSE, descriptor) for descriptor in _list_inheritable_descriptors()),
                *((os.POSIX_SPAWN_OPEN, descriptor, os.devnull, os.O_RDWR, 0) for descriptor in range(3)),
            ]
            os.set_inheritable(listener.fileno(), True)
            value = f"{listener.fileno()}\n{self._jupyter_id}\n{' '.join(module_names)}\n{notebook_path}"
            environment = self._environment | {SERVER_VARIABLE.encode(): os.fsencode(value)}
            command = [*self._command, "preload-server"]
            os.posix_spawn(sys.executable, command, environment, file_actions=actions, setpgroup=0)
        finally:
            listener.close()

    def _get_address(self, notebook_path: str) -> bytes:
        return get_address_prefix(self._jupyter_id) + _hash_text(f"{self._key} {notebook_path!r}", 16)


def postpone_imports(specification: str) -> None:
    """Wait in the new server of `specification`, the value of SERVER_VARIABLE. Exit if its owner has."""
    descriptor, jupyter_id = map(int, specification.split("\n")[:2])
    listener = _socket.socket(fileno=descriptor)
    address = listener.getsockname()
    listener.detach()
    wait_for_idle_processor(address, lambda: is_owner_running(jupyter_id))
    if not is_owner_running(jupyter_id):
        os._exit(0)


def get_request_variables(jupyter_id: int) -> tuple[bytes, ...]:
    return KERNEL_REQUEST_VARIABLES if jupyter_id else REQUEST_VARIABLES


def find_servers(jupyter_id: int = 0) -> Servers | None:
    """Return None if this command must not use a server, or if no later command could."""
    if sys.platform != "linux" or get_mode() not in MODES[:2] or not is_owner_running(jupyter_id):
        return None
    if (attributes := describe_attributes(os.getpid())) is None:
        return None
    # A debugger or the tracer of a cell or task would miss the calls of a process that is no descendant.
    is_traced = _has_own_filter(attributes) or b"TracerPid:\t0\n" not in attributes
    return None if is_traced else Servers(attributes, jupyter_id)


def is_owner_running(jupyter_id: int) -> bool:
    """Return whether the Jupyter server, or else another process that leads this session, is running."""
    owner_id = jupyter_id or os.getsid(0)
    if owner_id in (0, os.getpid()):
        return False
    try:
        os.kill(owner_id, 0)
    except OSError as error:
        return isinstance(error, PermissionError)
    return True


def describe_attributes(process_id: int) -> bytes | None:
    """Return what a child would inherit from a process, apart from variables, directory and descriptors."""
    directory = f"/proc/{process_id}"
    try:
        lines = _read_file(f"{directory}/status").splitlines(keepends=True)
        links = [os.readlink(f"{directory}/{name}") for name in _INHERITED_LINKS]
        priority = os.getpriority(os.PRIO_PROCESS, process_id), os.sched_getscheduler(process_id)
    except OSError:
        return None
    parts = [line for line in lines if line.startswith(_INHERITED_FIELDS)]
    # glibc's `posix_spawn` ignores its two internal signals, 32 and 33, in the child.
    parts += [b"%x" % (int(line[7:], 16) & ~(3 << 31)) for line in lines if line.startswith(b"SigIgn:")]
    parts += [_read_file(f"{directory}/{name}") for name in _INHERITED_FILES]
    parts += _read_file(f"{directory}/stat").rpartition(b")")[2].split()[4:5]  # The controlling terminal.
    return b"".join([*parts, repr((links, priority)).encode()])


def get_notebook_key(path: str) -> str:
    """Return the absolute form of the notebook's `path`, in the directory in which its cells run."""
    directory, name = os.path.split(os.path.abspath(path))
    return os.path.join(os.path.realpath(directory), name)


def get_address_prefix(jupyter_id: int = 0) -> bytes:
    """Return that of this account's, owner's and installation's servers, in the abstract namespace."""
    return b"\0recell-%d-%d-%s-" % (os.geteuid(), jupyter_id or os.getsid(0), _hash_text(sys.prefix, 4))


def list_addresses(jupyter_id: int = 0) -> set[bytes]:
    prefix = b"@" + get_address_prefix(jupyter_id)[1:]
    return {b"\0" + name[1:] for name in _read_file("/proc/net/unix").split() if name.startswith(prefix)}


def connect_to_server(address: bytes) -> _socket.socket | None:
    """Return None unless a process of this account listens at `address`, which any account can bind."""
    connection = _socket.socket(_socket.AF_UNIX, _socket.SOCK_SEQPACKET)
    connection.settimeout(REPLY_TIMEOUT)
    if connection.connect_ex(address) == 0 and get_peer(connection)[1] == os.geteuid():
        return connection
    connection.close()
    return None


def get_peer(connection: _socket.socket) -> tuple[int, int]:
    """Return the process id and the effective user id at the other end."""
    credentials = memoryview(connection.getsockopt(_socket.SOL_SOCKET, _socket.SO_PEERCRED, 12)).cast("I")
    return credentials[0], credentials[1]


def _has_own_filter(attributes: bytes) -> bool:
    """Return whether there may be a seccomp filter beyond those of the container's first process."""
    if b"NoNewPrivs:\t1" not in attributes or b"Seccomp:\t2" not in attributes:
        return False
    counts = [line for line in attributes.splitlines(keepends=True) if line.startswith(b"Seccomp_filters")]
    is_in_cell = "RECELL_FORCE_ID" in os.environ  # The first process may itself be a kernel.
    return is_in_cell or not counts or counts[0] not in _read_file("/proc/1/status")


def _list_inheritable_descriptors() -> list[int]:
    descriptors = []
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        try:
            descriptors += [descriptor] * os.get_inheritable(descriptor)
        except OSError:  # It was that of the listing.
            continue
    return descriptors


def _read_file(path: str) -> bytes:
    """Return b"" for a file that this kernel lacks."""
    try:
        with open(path, "rb", buffering=0) as file:
            return file.readall()
    except OSError:
        return b""


def _hash_text(text: str, size: int) -> bytes:
    return blake2b(text.encode(errors="backslashreplace"), digest_size=size).hexdigest().encode()
