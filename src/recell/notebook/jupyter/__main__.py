"""The kernel's command: a launcher, one of its kernel processes or preload servers, or a plain kernel."""

import os
import sys

from recell.notebook.controller.launcher import DESCRIPTORS_VARIABLE, CellProcess, exit_with_controller
from recell.notebook.controller.servers import (
    MODE_VARIABLE,
    MODES,
    SERVER_VARIABLE,
    find_servers,
    get_mode,
    postpone_imports,
)

TYPE_CHECKING = False

if TYPE_CHECKING:
    from recell.notebook.preloading.libraries import PreloadedLibraries

# A kernel imports these before its first cell executes.
_ENGINE_MODULES = ("notebook.jupyter.kernel", "client.task", "client.resolver")


def main() -> None:
    descriptors = [*map(int, os.environ.pop(DESCRIPTORS_VARIABLE, "").split())]
    specification = os.environ.pop(SERVER_VARIABLE, "")
    if descriptors:
        os.setsid()
    elif not specification:
        _run_launcher()

    from recell.formats.frame_stack import call_with_large_stack
    from recell.libraries.thread_spinning import limit_thread_spinning

    limit_thread_spinning()
    arguments = call_with_large_stack(_run_preload_server, specification) if specification else [descriptors]
    call_with_large_stack(_run_kernel, *arguments)


def _run_launcher() -> None:
    """Return unless a Jupyter server has started this process, with a complete connection file."""
    if (mode := get_mode()) not in MODES:
        sys.exit(f"Error: {MODE_VARIABLE} is {mode!r}; expected one of {', '.join(MODES)}")
    jupyter_id, is_leader = os.getppid(), os.getsid(0) == os.getpid()
    if os.environ.get("JPY_PARENT_PID") != str(jupyter_id) or not is_leader or sys.argv[1:2] != ["-f"]:
        return
    import json
    import signal

    # If SIGCHLD is ignored, a child has no exit status. A server starts after the launcher has installed its
    # handler of SIGINT, and would refuse a later launcher that still ignores it.
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    if (servers := find_servers(jupyter_id)) is None:
        return
    try:
        with open(sys.argv[2], "rb") as file:
            connection = json.load(file)
        ports = [connection[f"{name}_port"] for name in ("shell", "control", "stdin", "iopub", "hb")]
    except (OSError, ValueError, LookupError):  # ipykernel reports that, or writes the file.
        return
    if all(ports):
        process = CellProcess(servers, [])
        from recell.notebook.controller.kernel_launcher import KernelLauncher

        KernelLauncher(servers, process, connection).relay_messages()


def _run_preload_server(specification: str) -> tuple[list[int], "PreloadedLibraries | None"]:
    from recell.formats.cyclic_gc import pause_cyclic_gc

    postpone_imports(specification)
    with pause_cyclic_gc():
        import ipykernel.debugger  # noqa: F401
        import IPython.core.debugger  # noqa: F401

        from recell.notebook.jupyter.preloaded_libraries import KernelLibraries
        from recell.notebook.preloading.server import PreloadServer
    return PreloadServer(specification, _ENGINE_MODULES, KernelLibraries).serve_requests()


def _run_kernel(descriptors: list[int], libraries: "PreloadedLibraries | None" = None) -> None:
    """`descriptors` are the pipes to a launcher, if there is one."""
    import gc

    from recell.formats.cyclic_gc import pause_cyclic_gc

    if descriptors:
        exit_with_controller(descriptors.pop(), includes_group=True)
    with pause_cyclic_gc():
        from ipykernel.kernelapp import IPKernelApp

        from recell.notebook.jupyter import launched_kernel
        from recell.notebook.jupyter.kernel import RecellKernel
    gc.freeze()
    if descriptors:
        launcher = launched_kernel.LauncherConnection(descriptors[0], descriptors[1], libraries)
        launched_kernel.IPKernelApp.launch_instance(kernel_class=RecellKernel, launcher=launcher)
    else:
        IPKernelApp.launch_instance(kernel_class=RecellKernel)


if __name__ == "__main__":
    main()
