"""Cell processes that are forks of a preload server: a cell cannot tell, and no server is outdated."""

import contextlib
import copy
import fcntl
import functools
import json
import os
import pty
import signal
import subprocess
import sys
import termios

import psutil
import pytest

from recell.fingerprint import edited_packages
from recell.notebook.preloading import import_inputs
from recell.notebook.preloading.entropy import ImportEntropy
from recell.notebook.preloading.server import MAX_SERVER_COUNT
from recell.tracing.library_state.entropy import install_entropy_hooks
from tests.support.cluster import wait_until
from tests.support.notebooks import Project, build_notebook
from tests.support.preloading import (
    find_cell_processes,
    list_ready_servers,
    start_private_session,
    wait_for_servers,
)

# Prints where the process came from.
ORIGIN = """import os
is_fork = open('/proc/self/cmdline').read().endswith('preload-server\\0')
has_libraries = 'numpy' in open(f'/proc/{os.getppid()}/maps').read()
print('libraries' if is_fork and has_libraries else 'engine' if is_fork else 'new')"""


class Session:
    """Runs commands in a session of its own, so that it shares no server with another test."""

    def __init__(self, project, executor):
        self.project, self._executor, self._run_count = project, executor, 0

    def call(self, function, *arguments, **keywords):
        return self._executor.submit(function, *arguments, **keywords).result()

    def run(self, cells, *arguments, **variables):
        """Return the origin of the process that executed a last, new cell, and the result."""
        self._run_count += 1
        environment = self.project.environment
        self.project.environment = environment | variables
        result = self.call(self.project.run, [*cells, f"{ORIGIN}\n{self._run_count};"], *arguments)
        self.project.environment = environment
        self.call(wait_for_servers)
        return result.texts[-1].strip(), result


@pytest.fixture
def session(cluster, tmp_path):
    project = Project(tmp_path)
    project.environment["RECELL_PRELOAD"] = "libraries"
    with start_private_session() as executor:
        yield Session(project, executor)


def list_origins(session, cells, count, **variables):
    return [session.run(cells, **variables)[0] for _ in range(count)]


def test_run_gets_the_libraries_of_its_restored_cells_only(session):
    assert list_origins(session, ["import numpy"], 2) == ["new", "libraries"]
    # A cell that executes its import must not find the module loaded.
    result = session.run(["import sys\nprint('numpy' in sys.modules)\nimport numpy"])[1]
    assert result.texts[0] == "False\n" and result.statuses == ["executed"] * 2
    session.run(["import json"])
    assert session.run(["import json"])[0] == "engine"
    assert session.run(["import numpy"], RECELL_PRELOAD="engine")[0] == "engine"
    assert session.run(["import numpy"], RECELL_PRELOAD="off")[0] == "new"


@pytest.mark.parametrize(
    "source",
    ["import os\nos.environ['OPENBLAS_NUM_THREADS'] = '1'\nimport numpy", "import settings\nimport numpy"],
)
def test_import_after_code_that_may_affect_it_is_not_preloaded(session, source):
    session.project.write_file("settings.py", "")
    session.run([source])
    assert len(session.call(list_ready_servers)) == 1


def test_imports_that_precede_the_setup_of_their_cell_are_preloaded(session):
    setup = "%matplotlib inline\nimport matplotlib.pyplot as plt\nplt.style.use('ggplot')\nimport pandas"
    project, images = session.project, []
    for index in range(2):
        # `Project.run` would add a first statement.
        cells = [
            f"{setup}\n{project.name!r};",
            f"{ORIGIN}\nprint(plt.rcParams['axes.facecolor'])\nplt.plot([1])\n{index};",
        ]
        project.notebook_path.write_text(json.dumps(build_notebook(cells)))
        result = session.call(project.run)
        session.call(wait_for_servers)
        images.append(result.images[1])
    assert result.statuses == ["restored", "executed"] and result.texts[1].startswith("libraries\n#E5E5E5\n")
    assert images[0] == images[1] != []


LAZY_ARRAY = "array = xr.DataArray([1.0, 2.0], dims='x').chunk(1)"


def test_dask_is_preloaded_for_the_lazy_variable_of_a_restored_cell(session):
    cells = ["import sys, xarray as xr\nfrom distributed import Client", "Client();", LAZY_ARRAY, "limit = 1"]
    probe = "print('dask.array' in sys.modules)"
    session.run(cells)
    origin, result = session.run([*cells, probe, "print(float(array.sum()))"])
    assert (origin, result.texts[4:6]) == ("libraries", ["True\n", "3.0\n"])
    assert session.run([*cells, probe, "print(float(array.sum()))"], RECELL_PRELOAD="off")[1].executed == [7]
    # A cell above that variable must be able to configure Dask before its import.
    result = session.run([cells[0], f"{probe}\n2;", *cells[2:]])[1]
    assert result.texts[1] == "False\n"
    assert session.run([cells[0], f"{probe}\n3;", *cells[2:]])[0] == "libraries"


@pytest.mark.parametrize(
    "source",
    ["import os\nos.environ['DASK_NUM_WORKERS'] = '1'", "import dask\ndask.config.set(num_workers=1);"],
)
def test_dask_is_not_preloaded_for_a_variable_that_follows_its_configuration(session, source):
    cells = ["import sys, xarray as xr", source, LAZY_ARRAY]
    session.run(cells)
    origin, result = session.run([*cells, "print('dask.array' in sys.modules)"])
    assert (origin, result.texts[3]) == ("libraries", "False\n")


def test_engine_modules_keep_no_random_value_that_forks_would_share():
    source = """import sys, recell.notebook.preloading.server as server
from recell.notebook.preloading.libraries import SUPPORT_MODULES
for name in (*server._ENGINE_MODULES, *SUPPORT_MODULES):
    __import__(f'recell.{name}')
for name, module in sorted(sys.modules.items()):
    for key, value in vars(module).items() if name.startswith('recell.') else ():
        if type(value) in (bytes, float, int, str):
            print(name, key, repr(value))"""
    first, second = (
        set(subprocess.check_output([sys.executable, "-c", source]).splitlines()) for _ in range(2)
    )
    assert {line.split()[1] for line in first ^ second} == {b"_process_token"}


DESCRIPTION = """import os, resource, signal, sys, threading, warnings
print(threading.main_thread().native_id == os.getpid())
print(sys.argv, sys.path, sorted(os.environ), os.getcwd(), os.getpgrp(), sys.flags.hash_randomization)
print(sorted(name for name in sys.modules if not name.startswith('recell')), warnings.filters)
print([(item.name, item.seekable(), item.line_buffering) for item in (sys.__stdout__, sys.__stderr__)])
print([signal.getsignal(item) in (signal.SIG_IGN, signal.SIG_DFL) for item in range(1, 32)])
print(pd.get_option('display.max_columns'), plt.get_backend(), len(sys.meta_path), type(os.stat))"""


def test_cells_and_their_fingerprints_are_the_same_with_preloaded_libraries(session):
    imports = "import matplotlib.pyplot as plt, netCDF4, numpy as np, pandas as pd, xarray as xr"
    analysis = "array = xr.DataArray(np.arange(4.0) * FACTOR, dims='x')\narray.plot()\narray.to_series()"
    cells = [imports, analysis.replace("FACTOR", "1"), "netCDF4.Dataset, print(float(array.sum()))"]
    session.run(cells)
    cells[1] = analysis.replace("FACTOR", "2")
    origin, forked = session.run(cells)
    assert (origin, forked.executed) == ("libraries", [2, 3, 4])
    assert session.run(cells, RECELL_PRELOAD="off")[1].executed == [4]
    cells[1] = f"%%recell force\n{cells[1]}"
    new = session.run(cells, RECELL_PRELOAD="off")[1]
    assert (new.texts[:3], new.images) == (forked.texts[:3], forked.images)


def test_fork_watches_the_same_packages_as_a_new_interpreter(session):
    """A lazy global of a package that only the fork watches would make the following cells execute."""
    source = """import gc
gc.unfreeze()
numpy.ones(1)
watches = [item for item in gc.get_objects() if type(item).__name__ == 'LibraryWatch']
print(sorted(name for watch in watches for name in watch.list_packages()))
del watches"""
    session.run(["import numpy"])
    origin, forked = session.run(["import numpy", f"{source}\n1;"])
    new = session.run(["import numpy", f"{source}\n2;"], RECELL_PRELOAD="off")[1]
    assert origin == "libraries" and "'numpy'" in new.texts[1]
    assert forked.texts[1] == new.texts[1]


def test_full_collection_in_a_fork_skips_the_objects_of_its_server(session):
    session.run(["import numpy"])
    origin, result = session.run(["import numpy", "import gc\nprint(gc.get_freeze_count())"])
    assert origin == "libraries" and int(result.texts[1]) > 50_000


def test_edit_of_an_unimported_file_of_a_preloaded_package_is_noticed(tmp_path, monkeypatch):
    (tmp_path / "sample").mkdir()
    (path := tmp_path / "sample" / "module.py").write_text("")
    (tmp_path / "sample-1.dist-info").mkdir()
    digest = "47DEQpj8HBSa-_TImW-5JCeuQeRkm5NMpJWZG3hSuFU"
    (record_path := tmp_path / "sample-1.dist-info" / "RECORD").write_text(
        f"sample/module.py,sha256={digest},0\n"
    )
    monkeypatch.setattr(edited_packages, "get_providers", lambda package: [package] * (package == "sample"))
    monkeypatch.setattr(edited_packages, "get_metadata_directory", lambda name: str(record_path.parent))
    monkeypatch.setattr(edited_packages, "_imported_digests", {})
    with monkeypatch.context() as context:
        context.setitem(sys.modules, "sample", None)
        edited_packages.preload_records()
    assert not edited_packages.hash_edits("sample")
    path.write_text("value = 1")
    assert edited_packages.hash_edits("sample")
    record_path.write_text("")
    assert not edited_packages.hash_edits("sample")


def test_installation_of_a_native_conda_package_outdates_a_server(tmp_path, monkeypatch):
    (directory := tmp_path / "conda-meta").mkdir()
    os.utime(directory, (0, 0))
    monkeypatch.setattr(import_inputs, "get_conda_prefixes", lambda: (str(tmp_path),))
    (inputs := import_inputs.ImportInputs()).take_snapshot()
    inputs._versions = [item for item in inputs._versions if item[1].startswith(str(tmp_path))]
    assert not inputs.has_changed()
    (directory / "libblas-3.9.0-0.json").touch()
    assert inputs.has_changed()


def test_fork_has_the_process_state_of_a_new_interpreter(session):
    imports = "import matplotlib.pyplot as plt, netCDF4, pandas as pd"
    description = f"netCDF4.Dataset\n{DESCRIPTION}"
    session.run([imports])
    texts = {}
    for mode, expected in [("libraries", "libraries"), ("engine", "engine"), ("off", "new")]:
        origin, result = session.run([imports, f"{description}\n{mode!r};"], RECELL_PRELOAD=mode)
        assert origin == expected
        texts[mode] = result.texts[1].split()
    assert texts["libraries"] == texts["engine"] == texts["off"]


def test_forks_draw_different_random_numbers(session):
    imports, samples = "import dask.array as da, numpy as np, random, scipy.stats", []
    draws = "np.random.rand(), random.random(), scipy.stats.norm.rvs(), da.random.random(1).compute()[0]"
    session.run([imports])
    for index in range(2):
        origin, result = session.run([imports, f"print({draws})\n{index};"])
        assert origin == "libraries"
        samples += result.texts[1].split()
    assert len(set(samples)) == 8


@pytest.mark.parametrize(
    ("expression", "is_renewable"),
    [
        ("np.random.default_rng()", True),
        ("np.random.RandomState()", True),
        ("random.Random()", True),
        ("np.random.default_rng(), generator.random()", False),
        ("random.random()", False),
        ("os.urandom(16)", False),
        ("secrets.randbits(128)", False),
        ("uuid.uuid4()", False),
    ],
)
def test_entropy_of_an_import_is_renewed_or_prevents_forks(expression, is_renewable):
    entropy, scope = ImportEntropy(), {"__name__": "library"}
    install_entropy_hooks()
    exec("import numpy as np, numpy.random, os, random, secrets, uuid", scope)
    with entropy.record_draws():
        exec(f"seeded = np.random.default_rng(1)\ngenerator = {expression.replace(', ', '; ')}", scope)
    assert bool(entropy.unknown_draws) != is_renewable
    if is_renewable:
        inherited = copy.deepcopy(scope["generator"])
        entropy.renew_generators()
        assert scope["generator"].random() != inherited.random()
        assert scope["seeded"].random() == scope["np"].random.default_rng(1).random()


def test_changed_configuration_file_or_shadowing_module_replaces_the_server(session):
    cells = ["import matplotlib as mpl", "%%recell force\nprint(mpl.rcParams['lines.linewidth'])"]
    assert list_origins(session, cells, 2) == ["new", "libraries"]
    session.project.write_file("matplotlibrc", "lines.linewidth: 7")
    assert session.run(cells)[1].texts[1] == "7.0\n"
    servers = set(session.call(list_ready_servers).values())
    session.project.write_file("unrelated.py", "")
    assert session.run(cells)[1].texts[1] == "7.0\n"
    assert set(session.call(list_ready_servers).values()) == servers
    session.project.write_file("cycler.py", "raise ImportError('the local cycler')")
    result = session.call(session.project.run_command, "run", session.project.notebook_path, exit_code=1)
    assert "the local cycler" in result.stderr


@pytest.mark.parametrize("is_removed", [False, True])
def test_fork_does_not_keep_a_configuration_that_a_restored_cell_replaces(session, is_removed):
    for index, font_size in enumerate([11, 11] if is_removed else [11, 22, 22, 11]):
        cells = [
            f"from pathlib import Path\nPath('matplotlibrc').write_text('font.size: {font_size}');",
            "import matplotlib",
            f"print({index}, matplotlib.rcParams['font.size'])",
            *["Path('matplotlibrc').unlink()"] * is_removed,
        ]
        assert session.run(cells)[1].texts[2] == f"{index} {font_size}.0\n"


def test_edited_module_or_installed_package_replaces_the_server(session):
    directory = session.project.root / "site-packages"
    directory.mkdir()
    (path := directory / "sitecustomize.py").write_text("VERSION = 1")
    session.project.environment |= {"PYTHONPATH": str(directory), "PYTHONDONTWRITEBYTECODE": "1"}
    assert list_origins(session, [], 2) == ["new", "engine"]
    path.write_text("VERSION = 2")
    assert list_origins(session, [], 2) == ["new", "engine"]
    (directory / "package-1.0.dist-info").mkdir()
    assert session.run([])[0] == "new"


@pytest.mark.parametrize(
    "change",
    [functools.partial(os.umask, 0o077), functools.partial(os.nice, 1)],
    ids=["umask", "priority"],
)
def test_command_with_other_attributes_does_not_use_the_server(session, change):
    session.run([])
    session.call(change)
    assert list_origins(session, [], 2) == ["new", "engine"]


def test_commands_with_other_variables_start_a_bounded_number_of_servers(session):
    for index in range(MAX_SERVER_COUNT + 1):
        assert session.run([], MEMBER=str(index))[0] == "new"
    wait_until(lambda: len(session.call(list_ready_servers)) == MAX_SERVER_COUNT)


def test_server_exits_with_the_leader_of_its_session(session):
    session.run([])
    (server,) = map(psutil.Process, session.call(list_ready_servers).values())
    with pytest.raises(Exception, match="terminated abruptly"):
        session.call(os._exit, 0)
    session.call = lambda function: None
    wait_until(lambda: not server.is_running() or server.status() == psutil.STATUS_ZOMBIE)


def test_run_inside_a_cell_neither_uses_nor_starts_a_server(session):
    session.project.write_file("inner.ipynb", json.dumps(build_notebook([ORIGIN])))
    source = "!{sys.executable} -P -m recell run inner.ipynb 2> /dev/null"
    assert session.run(["import sys", source])[1].texts[1].strip() == "new"
    assert len(session.call(list_ready_servers)) == 1


def open_terminal():
    primary, terminal = pty.openpty()
    fcntl.ioctl(terminal, termios.TIOCSCTTY, 0)
    return primary, terminal


def interact_with_run(project, primary, terminal):
    """In the session's leader, run the notebook as a foreground job. Return its output and exit status."""
    reader, writer = os.pipe()
    os.set_inheritable(writer, True)

    def enter_foreground():
        os.setpgid(0, 0)
        signal.signal(signal.SIGTTOU, signal.SIG_IGN)
        os.tcsetpgrp(terminal, os.getpid())
        signal.signal(signal.SIGTTOU, signal.SIG_DFL)

    process = subprocess.Popen(
        [sys.executable, "-P", "-m", "recell", "run", project.notebook_path, "-p", "descriptor", str(writer)],
        env=os.environ | project.environment,
        stdin=terminal,
        stdout=subprocess.PIPE,
        pass_fds=[writer],
        preexec_fn=enter_foreground,
        text=True,
    )
    os.close(writer)
    os.write(primary, b"first\nsecond\n")
    assert os.read(reader, 5) == b"ready"
    (cell_process,) = find_cell_processes(process.pid)
    os.write(primary, b"\x1a")
    wait_until(lambda: cell_process.status() == psutil.STATUS_STOPPED)
    os.killpg(process.pid, signal.SIGCONT)
    os.write(primary, b"\x03")
    return process.communicate(timeout=60)[0], process.returncode


def test_fork_has_the_terminal_and_the_descriptors_of_the_command(session):
    descriptors = session.call(open_terminal)
    session.run([])
    source = f"""{ORIGIN}
import os, time
try:
    print(input(), open('/dev/tty').readline().strip())
    os.write(descriptor, b'ready')
    time.sleep(600)
finally:
    print('cleaned up')"""
    session.project.write_notebook([source])
    outcome = session.call(interact_with_run, session.project, *descriptors)
    assert outcome == ("engine\nfirst second\ncleaned up\n", 1)


def suspend_run_and_exit_parent(project):
    """Return the output of a stopped job whose shell has exited without signalling it."""
    shell = f"""import os, signal, subprocess, sys
command = [sys.executable, '-P', '-m', 'recell', 'run', {str(project.notebook_path)!r}]
process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, process_group=0)
print(process.stdout.readline().decode(), process.stdout.readline().decode())
os.killpg(process.pid, signal.SIGSTOP)
os.waitpid(process.pid, os.WUNTRACED)"""
    return project.run_python("-c", shell).stdout.split()


def test_stopped_run_ends_with_its_shell(session):
    session.run([])
    session.project.write_notebook(
        [f"{ORIGIN}\nimport time\nprint(os.getpid(), flush=True)\ntime.sleep(600)"]
    )
    origin, process_id = session.call(suspend_run_and_exit_parent, session.project)
    try:
        assert origin == "engine"
        wait_until(lambda: not psutil.pid_exists(int(process_id)))
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(os.getpgid(int(process_id)), signal.SIGKILL)


def test_death_of_a_fork_is_reported(session):
    session.run([])
    result = session.call(session.project.run, [f"{ORIGIN}\nimport os\nos.kill(os.getpid(), 9)"], exit_code=1)
    assert result.texts == ["engine\n"] and "was killed by signal 9" in result.process.stderr


def test_unknown_mode_is_an_error(session):
    session.project.environment["RECELL_PRELOAD"] = "yes"
    session.project.write_notebook(["1"])
    process = session.project.run_command("run", session.project.notebook_path, exit_code=2)
    assert "RECELL_PRELOAD is 'yes'" in process.stderr
