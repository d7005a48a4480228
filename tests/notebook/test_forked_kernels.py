"""Kernels that are forks of a preload server: neither a cell nor Jupyter can tell."""

import contextlib
import functools
import json
import os
import queue
import signal
import subprocess
import sys

import psutil
import pytest
import zmq
from jupyter_client.connect import write_connection_file
from jupyter_client.kernelspec import KernelSpecManager
from jupyter_client.manager import KernelManager
from jupyter_client.provisioning import local_provisioner

from recell.notebook.controller import kernel_channels
from recell.notebook.controller.servers import list_addresses
from recell.notebook.jupyter.preloaded_libraries import predict_modules
from tests.support.cluster import wait_until
from tests.support.kernels import JUPYTER_DATA_DIRECTORY, TIMEOUT, Kernel, start_kernel
from tests.support.notebooks import Project, build_notebook
from tests.support.preloading import list_ready_servers, stop_servers

# Prints where the process came from.
ORIGIN = """import os
is_fork = open('/proc/self/cmdline').read().endswith('preload-server\\0')
has_libraries = 'numpy' in open(f'/proc/{os.getppid()}/maps').read()
print('libraries' if is_fork and has_libraries else 'engine' if is_fork else 'new')"""
DESCRIPTION = """import builtins, logging, os, signal, sys, threading, warnings
print(threading.main_thread().native_id == os.getpid() == os.getpgrp() == os.getsid(0), os.getcwd())
print(sys.argv[:2], sys.path, sys.flags.hash_randomization, sys.stdout.name, sorted(vars(builtins)))
ignored_names = 'IPYTHONDIR', 'RECELL_PRELOAD', 'RECELL_FORCE_ID', 'RECELL_PARENT_WORK'
print(sorted(item for item in os.environ.items() if item[0] not in ignored_names))
print(sorted(name for name in sys.modules if not name.startswith('recell')))
print(sorted(map(str, warnings.filters)))
print([signal.getsignal(item) in (signal.SIG_IGN, signal.SIG_DFL) for item in range(1, 32)])
print(pd.get_option('display.max_columns'), plt.get_backend(), len(sys.meta_path), logging.root.handlers)
print(xr.show_versions.__defaults__[0] is sys.stdout, type(sys.stdout), type(sys.stderr))
shell = get_ipython()
print(type(shell), sorted(shell.user_ns_hidden), shell.history_manager.session_number, shell.config.keys())
print(json.load(open(sys.argv[2]))['shell_port'] == shell.kernel.parent.shell_port)"""


class Notebook:
    """Opens kernels for a saved notebook whose first cell is `first_cell`."""

    def __init__(self, project, first_cell):
        self.project, self.first_cell, self._cell_count = project, f"{first_cell}\n{project.name!r};", 0
        project.notebook_path.write_text(json.dumps(build_notebook([self.first_cell])))

    def open_kernel(self, **variables):
        defaults = {"RECELL_NAME": self.project.name, "JPY_SESSION_NAME": str(self.project.notebook_path)}
        environment = self.project.environment | defaults | {"RECELL_PRELOAD": "libraries"} | variables
        return start_kernel(self.project.directory, environment)

    def execute_new_cell(self, kernel, source):
        self._cell_count += 1
        return kernel.execute_cell(f"{source}\n{self.project.name!r}, {self._cell_count};").text.strip()

    def prepare_servers(self):
        with self.open_kernel() as kernel:
            assert kernel.execute_cell(self.first_cell).status == "executed"
            wait_until(lambda: len(list_ready_servers(os.getpid())) == 2)

    @contextlib.contextmanager
    def open_forked_kernel(self):
        with self.open_kernel() as kernel:
            assert kernel.execute_cell(self.first_cell).status == "restored"
            assert self.execute_new_cell(kernel, ORIGIN) == "libraries"
            yield kernel


@pytest.fixture
def project(cluster, tmp_path, monkeypatch):
    monkeypatch.delenv("PYTEST_CURRENT_TEST")
    for name in ("PYTEST_XDIST_WORKER", "PYTEST_XDIST_TESTRUNUID"):  # As during the test's call.
        monkeypatch.delenv(name, raising=False)
    stop_servers(os.getpid())
    wait_until(lambda: not list_addresses(os.getpid()))
    yield Project(tmp_path)
    stop_servers(os.getpid())


@pytest.fixture
def notebook(project):
    (notebook := Notebook(project, "import numpy as np")).prepare_servers()
    return notebook


def test_first_kernel_gets_the_libraries_that_were_imported_while_it_was_idle(project):
    notebook = Notebook(project, "import numpy as np\nprint('first')")
    with notebook.open_kernel(RECELL_PRELOAD="off") as kernel:
        kernel.execute_cell(notebook.first_cell)
    with notebook.open_kernel() as kernel:
        wait_until(lambda: len(list_ready_servers(os.getpid())) == 2)
        children = psutil.Process(kernel.manager.provisioner.pid).children()
        first_process = min(children, key=psutil.Process.create_time)  # Process ids wrap around.
        request_ids = [
            kernel.send_cell(source) for source in (notebook.first_cell, ORIGIN, "np.ones(2).sum()")
        ]
        executions = list(map(kernel.collect_execution, request_ids))
        assert [item.text for item in executions] == ["first\n", "libraries\n", "np.float64(2.0)"]
        assert [item.reply["execution_count"] for item in executions] == [1, 2, 3]
        wait_until(lambda: not first_process.is_running())


def test_cell_that_executes_first_finds_no_library(notebook):
    probe = "import sys\nprint('numpy' in sys.modules)"
    with notebook.open_kernel() as kernel:
        assert notebook.execute_new_cell(kernel, f"{probe}\n{ORIGIN}") == "False\nengine"
    edited = Notebook(notebook.project, "import numpy as np\nopen('log', 'a').write('x')\nprint('once')")
    with edited.open_kernel() as kernel:
        execution = kernel.execute_cell(edited.first_cell)
        assert (execution.status, execution.text, len(execution.status_lines)) == ("executed", "once\n", 1)
        assert edited.execute_new_cell(kernel, ORIGIN) == "engine"
    assert (notebook.project.directory / "log").read_text() == "x"


def test_fork_has_the_state_and_the_fingerprints_of_a_plain_kernel(project):
    imports = "import json, matplotlib.pyplot as plt, netCDF4, numpy as np, pandas as pd, xarray as xr"
    analysis = (
        "array = xr.DataArray(np.arange(4.0), dims='x')\narray.plot()\nnetCDF4.Dataset\narray.to_series()"
    )
    (notebook := Notebook(project, imports)).prepare_servers()
    results = {}
    for mode, expected in [("libraries", "libraries"), ("engine", "engine"), ("off", "new")]:
        with notebook.open_kernel(RECELL_PRELOAD=mode) as kernel:
            kernel.execute_cell(notebook.first_cell)
            execution = kernel.execute_cell(f"%%recell force\n{analysis}" if mode == "off" else analysis)
            assert execution.status == ("restored" if mode == "engine" else "executed")
            assert notebook.execute_new_cell(kernel, ORIGIN) == expected
            if mode != "engine":
                outputs = [content["data"] for _, content in execution.outputs]
                results[mode] = outputs, notebook.execute_new_cell(kernel, DESCRIPTION).split()
    assert results["libraries"][0] == results["off"][0] != []
    assert results["libraries"][1] == results["off"][1]


def test_forks_draw_different_random_numbers(notebook):
    samples = []
    for _ in range(2):
        with notebook.open_forked_kernel() as kernel:
            samples += notebook.execute_new_cell(
                kernel, "import random\nprint(np.random.rand(), random.random())"
            ).split()
    assert len(set(samples)) == 4


@pytest.mark.libraries
def test_fork_gets_input_interrupts_and_all_of_its_output_delivered(notebook):
    with notebook.open_forked_kernel() as kernel:
        request_id = kernel.send_cell("print(input('name'))")
        assert kernel.client.get_stdin_msg(timeout=TIMEOUT)["content"]["prompt"] == "name"
        kernel.client.input("typed")
        assert kernel.collect_execution(request_id).text == "typed\n"
        assert len(kernel.execute_cell("for index in range(1500): display(index)").outputs) == 1500
        source = "import subprocess\nchild = subprocess.Popen('touch started; exec sleep 600', shell=True)"
        request_id = kernel.send_cell(f"{source}\nimport time\ntime.sleep(600)")
        wait_until((notebook.project.directory / "started").exists)
        kernel.manager.interrupt_kernel()
        assert kernel.collect_execution(request_id).reply["ename"] == "KeyboardInterrupt"
        assert kernel.execute_cell("child.wait()").text == "-2"
        kernel.manager.restart_kernel()
        kernel.client.wait_for_ready(TIMEOUT)
        assert kernel.execute_cell(notebook.first_cell).status == "restored"
        assert notebook.execute_new_cell(kernel, ORIGIN) == "libraries"


@pytest.mark.parametrize(("source", "expected"), [("os._exit(7)", 7), ("os.kill(os.getpid(), 9)", -9)])
def test_crash_of_the_fork_reaches_jupyter_and_leaves_no_subprocess(notebook, source, expected):
    with notebook.open_forked_kernel() as kernel:
        start_source = "import subprocess\nprint(subprocess.Popen(['sleep', '600']).pid)"
        child = psutil.Process(int(notebook.execute_new_cell(kernel, start_source)))
        kernel.send_cell(source)
        assert kernel.manager.provisioner.process.wait(TIMEOUT) == expected
        wait_until(lambda: has_exited(child))


def test_signals_that_jupyter_ignores_hide_no_exit_and_prevent_no_fork(project, monkeypatch):
    """A shell script starts `jupyter lab &` with SIGINT ignored."""

    def ignore_signals():
        for number in (signal.SIGINT, signal.SIGCHLD):
            signal.signal(number, signal.SIG_IGN)

    launch_kernel = functools.partial(local_provisioner.launch_kernel, preexec_fn=ignore_signals)
    monkeypatch.setattr(local_provisioner, "launch_kernel", launch_kernel)
    notebook = Notebook(project, "")
    for expected in ("new", "engine"):
        with notebook.open_kernel() as kernel:
            assert notebook.execute_new_cell(kernel, ORIGIN) == expected
            wait_until(lambda: list_ready_servers(os.getpid()))
            kernel.send_cell("os._exit(7)")
            assert kernel.manager.provisioner.process.wait(TIMEOUT) == 7


def test_background_program_outlives_a_requested_shutdown(notebook):
    with notebook.open_forked_kernel() as kernel:
        notebook.execute_new_cell(kernel, "os.system('nohup sleep 600 >/dev/null 2>&1 & echo $! >pid')")
        program = psutil.Process(int((notebook.project.directory / "pid").read_text()))
        kernel.manager.shutdown_wait_time = TIMEOUT  # After half of it, Jupyter terminates the group.
    assert not has_exited(program)
    program.terminate()


def test_client_sees_no_restart_when_the_fork_takes_over(notebook):
    with notebook.open_kernel() as kernel:
        session_id = kernel.client.kernel_info(reply=True, timeout=TIMEOUT)["header"]["session"]
        request_id, messages = kernel.send_cell(notebook.first_cell), []
        while not messages or messages[-1]["parent_header"].get("msg_id") != request_id:
            messages.append(kernel.client.get_iopub_msg(timeout=TIMEOUT))
        kernel.collect_execution(request_id)
        assert notebook.execute_new_cell(kernel, ORIGIN) == "libraries"
    assert {message["header"]["session"] for message in messages} == {session_id}
    assert "starting" not in [message["content"].get("execution_state") for message in messages]


def test_killing_the_kernel_kills_the_fork_and_its_subprocesses(notebook):
    with notebook.open_forked_kernel() as kernel:
        source = "import subprocess\nprint(os.getpid(), subprocess.Popen(['sleep', '600']).pid)"
        processes = [psutil.Process(int(item)) for item in notebook.execute_new_cell(kernel, source).split()]
        kernel.manager.signal_kernel(signal.SIGKILL)
        wait_until(lambda: all(map(has_exited, processes)))


def has_exited(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


def find_candidate():
    """Wait for the fork of the server with libraries, which is a grandchild of it."""

    def list_candidates():
        servers = map(psutil.Process, list_ready_servers(os.getpid()).values())
        (server,) = (item for item in servers if any("numpy" in part.path for part in item.memory_maps()))
        with contextlib.suppress(psutil.NoSuchProcess):
            return [process for monitor in server.children() for process in monitor.children()]

    wait_until(list_candidates)
    return list_candidates()[0]


def test_interrupt_during_a_trial_reaches_the_cell(notebook):
    edited = Notebook(notebook.project, "import numpy as np, time\ntime.sleep(600)")
    with edited.open_kernel() as kernel:
        (candidate := find_candidate()).suspend()
        request_id = kernel.send_cell(edited.first_cell)
        # The launcher reads no further request of the shell during a trial.
        kernel.client.kernel_info()
        with pytest.raises(queue.Empty):
            kernel.client.get_shell_msg(timeout=1)
        kernel.manager.interrupt_kernel()
        assert kernel.collect_execution(request_id).reply["ename"] == "KeyboardInterrupt"
        assert has_exited(candidate)


def test_outage_ends_a_trial_so_that_the_cell_reports_it(project, create_cluster):
    cluster = create_cluster(stores=1, workers=0)
    source = "from recell.notebook.controller import kernel_launcher\nkernel_launcher.TRIAL_TIMEOUT = 600"
    path = project.write_file("site/sitecustomize.py", source)
    project.environment |= {"RECELL_CLUSTER": str(cluster.cluster_file), "PYTHONPATH": str(path.parent)}
    notebook = Notebook(project, "import numpy as np")
    with notebook.open_kernel() as kernel:
        wait_until(lambda: len(list_ready_servers(os.getpid())) == 2)
        find_candidate()
        cluster.pause_node("store-0")
        request_id = kernel.send_cell(notebook.first_cell)
        while "the cluster" not in str(kernel.client.get_iopub_msg(timeout=TIMEOUT)["content"].get("data")):
            pass
        cluster.resume_node("store-0")
        assert kernel.collect_execution(request_id).status == "executed"


def test_configuration_file_that_appears_after_the_fork_is_read(project):
    (notebook := Notebook(project, "import matplotlib as mpl")).prepare_servers()
    with notebook.open_kernel() as kernel:
        find_candidate()
        project.write_file("matplotlibrc", "lines.linewidth: 7")
        kernel.execute_cell(notebook.first_cell)
        assert notebook.execute_new_cell(kernel, "print(mpl.rcParams['lines.linewidth'])") == "7.0"


def test_notebook_that_is_renamed_before_the_fork_is_still_followed(project):
    notebook = Notebook(project, "import numpy as np")
    with notebook.open_kernel(RECELL_PRELOAD="off") as kernel:
        kernel.execute_cell(notebook.first_cell)
    with notebook.open_kernel() as kernel:
        project.notebook_path.rename(path := project.directory / "renamed.ipynb")
        wait_until(lambda: len(list_ready_servers(os.getpid())) == 2)
        assert kernel.execute_cell(notebook.first_cell).status == "restored"
        path.write_text(json.dumps(build_notebook([notebook.first_cell, "size = 3"])))
        kernel.execute_cell("%recell update")
        assert kernel.execute_cell("size").text == "3"


def test_debugger_attaches_to_a_fork(notebook):
    with notebook.open_forked_kernel() as kernel:
        for index, command in enumerate(["initialize", "attach", "debugInfo"]):
            content = {"type": "request", "seq": index, "command": command, "arguments": {"adapterID": ""}}
            kernel.client.control_channel.send(kernel.client.session.msg("debug_request", content))
            assert (reply := kernel.client.get_control_msg(timeout=TIMEOUT)["content"])["success"]
        assert reply["body"]["isStarted"]


def test_history_of_the_previous_kernel_is_the_previous_session(notebook, tmp_path):
    for index in range(2):
        with notebook.open_kernel(IPYTHONDIR=str(tmp_path / "ipython")) as kernel:
            kernel.execute_cell(notebook.first_cell)
            assert notebook.execute_new_cell(kernel, ORIGIN) == "libraries"
            history = kernel.execute_cell(f"%history ~1/\n{index};").text
    assert history.count("import numpy") == 1


def test_startup_file_runs_once_and_before_the_libraries(notebook, tmp_path):
    (directory := tmp_path / "ipython" / "profile_default" / "startup").mkdir(parents=True)
    (directory / "a.py").write_text("import sys\nopen('log', 'a').write(str('numpy' in sys.modules))")
    for _ in range(2):
        with notebook.open_kernel(IPYTHONDIR=str(tmp_path / "ipython")) as kernel:
            kernel.execute_cell(notebook.first_cell)
            assert notebook.execute_new_cell(kernel, ORIGIN) == "engine"
    assert (notebook.project.directory / "log").read_text() == "FalseFalse"


def test_opening_a_notebook_executes_no_module_of_its_directory(project):
    project.write_file("cycler.py", "open(__file__ + '.log', 'w')\nraise ImportError('the local cycler')")
    notebook = Notebook(project, "import matplotlib")
    with notebook.open_kernel() as kernel:
        wait_until(lambda: len(list_ready_servers(os.getpid())) == 2)
        assert not (project.directory / "cycler.py.log").exists()
        assert (
            kernel.execute_cell(notebook.first_cell, expected_status="error").reply["evalue"]
            == "the local cycler"
        )


def test_kernel_and_its_servers_exit_with_the_jupyter_server(project):
    path, _ = write_connection_file(str(project.root / "kernel.json"), key=b"key")
    command = [sys.executable, "-P", "-m", "recell.notebook.jupyter", "-f", path]
    source = f"from jupyter_client.launcher import launch_kernel\nlaunch_kernel({command!r})\ninput()"
    with subprocess.Popen(
        [sys.executable, "-c", source], stdin=subprocess.PIPE, cwd=project.directory
    ) as jupyter:
        wait_until(lambda: list_ready_servers(jupyter.pid))
        processes = psutil.Process(jupyter.pid).children(recursive=True)
        jupyter.kill()
    assert len(processes) >= 3
    wait_until(lambda: all(map(has_exited, processes)))


def test_launcher_encrypts_if_the_connection_file_has_keys(project):
    specifications = KernelSpecManager(kernel_dirs=[str(JUPYTER_DATA_DIRECTORY / "kernels")])
    manager = KernelManager(
        kernel_name="recell", kernel_spec_manager=specifications, transport_encryption="auto"
    )
    manager.kernel_spec.metadata["supported_encryption"] = "curve"
    manager.start_kernel(cwd=project.directory, env=os.environ | {"IPYTHONDIR": str(project.root)})
    with contextlib.ExitStack() as stack:
        stack.callback(manager.shutdown_kernel)
        stack.callback((kernel := Kernel(manager)).client.stop_channels)
        kernel.client.start_channels()
        kernel.client.wait_for_ready(TIMEOUT)
        assert manager.curve_publickey
        assert (
            int(kernel.execute_cell(f"import os\n{project.name!r}\nos.getpid()").text)
            != manager.provisioner.pid
        )


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a second account")
def test_private_socket_refuses_another_account():
    address = f"ipc://@recell-test-{os.urandom(8).hex()}"
    source = f"""import os, sys, zmq
os.setuid(int(sys.argv[1]))
(socket := zmq.Context().socket(zmq.DEALER)).connect('{address}-shell')
socket.send_string(sys.argv[1])
socket.close(300)
socket.context.term()"""
    with contextlib.ExitStack() as stack:
        stack.callback((context := zmq.Context()).destroy)
        sockets = kernel_channels.bind_private_sockets(context, address)
        for user_id in ("65534", "0"):
            subprocess.run([sys.executable, "-c", source, user_id], check=True)
        assert sockets["shell"].recv() == b"0" and not sockets["shell"].poll(0)


def test_prediction_has_the_leading_deferred_imports():
    source = "%matplotlib inline\nimport os, numpy.linalg\nfrom scipy import stats, __version__"
    assert predict_modules(f"{source}\nimport local, pandas") == ["numpy.linalg", "scipy", "scipy.stats"]
    assert predict_modules("import os\nos.chdir('..')\nimport numpy") == predict_modules("import (") == []


def test_unknown_mode_is_an_error():
    command = [sys.executable, "-P", "-m", "recell.notebook.jupyter"]
    process = subprocess.run(
        command, env=os.environ | {"RECELL_PRELOAD": "yes"}, capture_output=True, timeout=60
    )
    assert process.returncode == 1 and b"RECELL_PRELOAD is 'yes'" in process.stderr
