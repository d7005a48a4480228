"""A replay shares the namespace with the running cell and with threads, and must not disturb them."""

import pytest

from tests.fuzzing.campaign import create_project
from tests.notebook.test_kernel_replays import LATE_READ, find_refusal, restore_and_execute
from tests.notebook.test_replay import EXPENSIVE

IMPORTS = (
    "import asyncio, os, pathlib, sqlite3, threading, time\nfrom concurrent.futures import ThreadPoolExecutor"
)
READER = "items = (x for x in [pathlib.Path('names.txt').read_text()])"
SLOW_CELL = "time.sleep(0.2)\nitems = (x for x in [1])"
POLLER = """def poll():
    global count, last
    while not is_done.is_set():
        ticks.append(scale); count += 1; time.sleep(0.001)
    last = 'end'
ticks, count, is_done = [], 0, threading.Event()
thread = threading.Thread(target=poll, daemon=True); thread.start()"""
JOIN = "is_done.set(); thread.join(); print(set(ticks), last, len(ticks) - count)"
# A replay of this cell waits for the user of `server`. Its first execution has no such descriptor.
HANDSHAKE = """try: os.write(700, b'1'); os.read(700, 1)
except OSError: pass
items = (x for x in [1])"""
OPEN_SOCKETS = (
    "import socket\nclient, server = socket.socketpair()\nos.dup2(client.fileno(), 700); offset = 2"
)


@pytest.fixture
def project(cluster, tmp_path):
    return create_project(tmp_path)


@pytest.mark.parametrize(
    "template",
    [
        "def export(): BODY\nexport()",
        "def export(): BODY\ndef main(): export()\n%time main()",
        "class Exporter:\n    def export(self): BODY\nExporter().export()",
        "(lambda: BODY)()",
    ],
)
def test_replay_precedes_function_of_running_cell(project, template):
    project.write_file("names.txt", "bern")
    cell = template.replace("BODY", "open('names.txt', 'w').write(next(items).upper())")
    restore_and_execute(project, [IMPORTS, READER], [cell])
    assert (project.directory / "names.txt").read_text() == "BERN"


def test_uncalled_function_and_local_variable_need_no_replay(project):
    project.run(cells := [IMPORTS, SLOW_CELL])
    cell = "def read_items(): return list(items)\ndef count(items): return len(items)\nprint(count([]))"
    project.check([*cells, cell], executed=[3], replayed=[])


def test_pool_function_uses_restored_lock(project):
    cells = [IMPORTS, "lock, connection = threading.Lock(), sqlite3.connect(':memory:')"]
    cell = """def count_rows():
    with ThreadPoolExecutor(1) as pool:
        pool.submit(lambda: lock.locked()).result()
    return connection.execute('select 1').fetchone()
print(count_rows())"""
    assert restore_and_execute(project, cells, [cell])[0].text == "(1,)\n"


def test_replay_does_not_start_in_another_thread(project):
    cells = [IMPORTS, SLOW_CELL]
    cell = f"with ThreadPoolExecutor(1) as pool: pool.submit(lambda: {LATE_READ}).result()"
    assert "another thread needs it" in find_refusal(project, cells, [cell])
    project.check([*cells, cell])


def test_thread_start_replays_nothing(project):
    locking = "with open('names.txt') as file:\n    fcntl.flock(file, fcntl.LOCK_EX)\n"
    project.write_file("names.txt", "bern")
    cells = ["import fcntl, threading", locking + "items = (x for x in [1])"]
    cell = locking + "    threading.Thread(target=int).start()\nprint('finished')"
    assert restore_and_execute(project, cells, [cell])[0].text == "finished\n"


@pytest.mark.parametrize(
    "cells", [[f"{POLLER}\n{LATE_READ}\n{JOIN}"], [POLLER, "print(list(items))", JOIN]], ids=["one", "three"]
)
def test_thread_keeps_its_globals_during_replay(project, cells):
    executions = restore_and_execute(project, [IMPORTS, "scale = 1", SLOW_CELL, "scale = 2"], cells)
    assert "".join(item.text for item in executions) == "[1]\n{2} end 0\n"


def test_replay_does_not_assign_global_of_thread(project):
    cells, cell = [IMPORTS, f"scale = 1\n{SLOW_CELL}", "scale = 2"], f"{POLLER}\n{LATE_READ}\n{JOIN}"
    assert restore_and_execute(project, cells, [cell])[0].text == "[1]\n{2} end 0\n"


def test_replay_is_refused_if_its_function_needs_global_of_thread(project):
    cells = [IMPORTS, "scale = 1\nitems = (x for x in [(lambda: scale)()])", "scale = 2"]
    assert "is using the variable scale" in find_refusal(project, cells, [f"{POLLER}\n{LATE_READ}\n{JOIN}"])


@pytest.mark.parametrize("reader", ["print(list(items))", f"await asyncio.sleep(0.01)\n{LATE_READ}"])
def test_cell_with_await_is_replayed(project, reader):
    cells = [IMPORTS, "value = await asyncio.to_thread(abs, -1)\nitems = (x for x in [value])"]
    assert restore_and_execute(project, cells, [reader, "await asyncio.sleep(0.01)"])[0].text == "[1]\n"


def test_replay_leaves_no_object_of_closed_loop(project):
    cells = [IMPORTS, "await asyncio.sleep(0)\nfuture = asyncio.get_running_loop().create_future()"]
    assert "bound to the event loop" in find_refusal(project, cells, ["print(future.done())"])


UNEXECUTED_READS = """class Report:
    def count_items(self, saves=False):
        if saves: next(items)
        if not saves: return 1
        return next(items)
    def save_items(self): next(items)
print(Report().count_items())"""


def test_unexecuted_code_replays_no_expensive_cell(project):
    project.run(cells := [IMPORTS, EXPENSIVE + SLOW_CELL])
    project.check([*cells, UNEXECUTED_READS], executed=[3], replayed=[])


def test_refused_replay_for_unexecuted_code_is_ignored(project):
    cells = [IMPORTS, "start_time = time.monotonic_ns()\nitems = (x for x in [1])"]
    assert restore_and_execute(project, cells, [UNEXECUTED_READS])[0].text == "1\n"


@pytest.mark.parametrize(
    ("prefix", "condition"),
    [(EXPENSIVE, ""), ("", "if path: "), (EXPENSIVE, "if path: ")],
    ids=["expensive", "conditional", "both"],
)
def test_replay_precedes_rewrite_of_its_input(project, prefix, condition):
    project.write_file("names.txt", "bern")
    cell = (
        f"def export(path):\n    {condition}open(path, 'w').write(next(items).upper())\nexport('names.txt')"
    )
    restore_and_execute(project, [IMPORTS, prefix + READER], [cell])
    assert (project.directory / "names.txt").read_text() == "BERN"


NATIVE_TRUNCATION = "__import__('ctypes').CDLL(None).creat(path.encode(), 0o644)"


def build_export_cell(truncation):
    return f"""def export(path):
    if path:
        {truncation}
        text = next(items).upper()
        with open(path, 'w') as file: file.write(text)
export('names.txt')"""


@pytest.mark.parametrize(
    "truncation",
    [f"os.close({NATIVE_TRUNCATION})", "os.system(': > names.txt')", "os.system('rm names.txt')"],
)
def test_replay_reads_copy_of_input_that_native_code_replaced(project, tmp_path, truncation):
    project.environment["RECELL_HOME"] = str(tmp_path / "home")
    project.write_file("names.txt", "bern")
    restore_and_execute(project, [IMPORTS, EXPENSIVE + READER], [build_export_cell(truncation)])
    assert (project.directory / "names.txt").read_text() == "BERN"
    assert not list(tmp_path.glob("home/backups/inputs-*"))


def test_copy_of_replaced_input_is_kept_after_refusal(project, tmp_path):
    project.environment["RECELL_HOME"] = str(tmp_path / "home")
    project.write_file("names.txt", "bern")
    cells = [IMPORTS, f"{EXPENSIVE}{READER}\nsample = os.urandom(8)"]
    find_refusal(project, cells, [build_export_cell(f"os.close({NATIVE_TRUNCATION})")])
    assert [path.read_text() for path in tmp_path.glob("home/backups/inputs-*/*")] == ["bern"]


def test_thread_keeps_objects_that_replay_rebinds(project):
    setup = "config = {'scale': 1}\nfor index in range(5000): pass\n" + SLOW_CELL + "\nconfig['scale'] = 2"
    cells = [POLLER.replace("scale", "config['scale']"), "print(list(items))", JOIN]
    executions = restore_and_execute(project, [IMPORTS, setup], cells)
    assert "".join(item.text for item in executions) == "[1]\n{2} end 0\n"


def execute_during_replay(project, setup, methods, check, later_cell="pass"):
    """Return the output of `check` after a thread has called its method `step` during a replay of `setup`."""
    thread_cell = f"""class Worker(threading.Thread):
    {methods}
    def run(self):
        server.recv(1)
        try: self.result = self.step()
        finally: server.send(b'1')
thread = Worker(daemon=True); thread.start()"""
    saved_cells = [IMPORTS, f"{setup}\n{HANDSHAKE}", later_cell]
    new_cells = [OPEN_SOCKETS, thread_cell, "next(items)", f"thread.join(); print({check})"]
    return restore_and_execute(project, saved_cells, new_cells)[-1].text


@pytest.mark.parametrize("setup", ["total = None", "pass"])
def test_replay_does_not_undo_assignment_of_thread(project, setup):
    assert (
        execute_during_replay(project, setup, "def step(self): global total; total = 200", "total") == "200\n"
    )


@pytest.mark.parametrize("expression", ["scale", "globals()['OFFSET'.lower()]"])
def test_method_of_thread_keeps_its_globals(project, expression):
    method, setup = f"def step(self): return {expression}", "for scale in (0, 1): pass"
    assert execute_during_replay(project, setup, method, "thread.result", "scale = 2") == "2\n"


@pytest.mark.parametrize(
    "statement", ["pathlib.Path('out/thread').write_text('b')", "os.system('printf b > out/thread')"]
)
def test_replay_beside_thread_discards_only_its_own_files(project, statement):
    setup = "os.makedirs('out', exist_ok=True); pathlib.Path('out/cell').write_text('first')"
    check = "*map(pathlib.Path.read_text, sorted(pathlib.Path('out').iterdir()))"
    later_cell = "pathlib.Path('out/cell').write_text('a')"
    assert execute_during_replay(project, setup, f"def step(self): {statement}", check, later_cell) == "a b\n"


def test_program_of_replay_beside_thread_overwrites_no_later_file(project):
    cells = [
        IMPORTS,
        f"os.system('echo first > level')\n{SLOW_CELL}",
        "scale = pathlib.Path('level').write_text('a')",
    ]
    assert "cannot be replayed" in find_refusal(project, cells, [POLLER, "next(items)"])
    assert (project.directory / "level").read_text() == "a"


@pytest.mark.parametrize(
    "program",
    [
        "subprocess.Popen('x=$(head -c1); printf $x >result; echo', shell=True, stdin=server, stdout=server)",
        "def save(): pathlib.Path('result').write_bytes(server.recv(1)); server.send(b'1')\n"
        "multiprocessing.get_context('fork').Process(target=save, daemon=True).start()",
    ],
    ids=["shell", "fork"],
)
def test_replay_keeps_file_of_program_from_earlier_cell(project, program):
    new_cells = [OPEN_SOCKETS, f"import multiprocessing, subprocess\n{program}", "next(items)"]
    restore_and_execute(project, [IMPORTS, HANDSHAKE], new_cells)
    assert (project.directory / "result").read_text() == "1"


@pytest.mark.parametrize(
    ("change", "setting"),
    [
        ("os.environ['SCALE'] = '2'", "environment variable SCALE"),
        ("os.chdir('..')", "working directory"),
        ("settings.LEVELS.append(2)", "data of module settings"),
    ],
)
def test_replay_does_not_change_settings_of_thread(project, change, setting):
    project.write_file(
        "settings.py", "import time\nLEVELS = [1]\ndef poll():\n    while LEVELS: time.sleep(0.01)"
    )
    reader = "items = (x for x in [*settings.LEVELS, os.getenv('SCALE'), pathlib.Path('a').absolute()])"
    cells = [f"{IMPORTS}\nimport settings", reader, change]
    poller = "threading.Thread(target=settings.poll, daemon=True).start()"
    assert f"would change the {setting}" in find_refusal(project, cells, [poller, "next(items)"])


@pytest.mark.parametrize(
    "change", ["with contextlib.chdir('/'): pass", "os.environ['SCALE'] = '1'; os.environ['SCALE'] = '2'"]
)
def test_replay_does_not_change_settings_of_thread_temporarily(project, change):
    cells = [f"{IMPORTS}\nimport contextlib\nscale = os.environ['SCALE'] = '2'", f"{change}\n{SLOW_CELL}"]
    assert "it would change the" in find_refusal(project, cells, [POLLER, "next(items)"])


def test_refusal_is_deferred_until_function_reads_variable(project):
    cells = [IMPORTS, "start_time = time.monotonic_ns()\nitems = (x for x in [1])"]
    definition = "def read_items(): return list(items)\n"
    named_cell, calling_cell = definition + "print(read_items.__name__)", definition + "read_items()"
    assert "other values each time" in find_refusal(project, cells, [named_cell, calling_cell])


REFUSED_CELL = "import os, pathlib, shutil\nsample = os.urandom(8)\nitems = (x for x in [1])"


@pytest.mark.parametrize(
    "removal",
    [
        "pathlib.Path('work/input').unlink()",
        "shutil.rmtree('work')",
        "os.system('rm -r work')",
        "import ctypes; ctypes.CDLL(None).unlink(b'work/input')",
    ],
)
@pytest.mark.parametrize("uses_kernel", [False, True])
def test_cleanup_after_refusal_keeps_moved_input(project, removal, uses_kernel):
    content = b"original"
    (project.directory / "input").write_bytes(content)
    cell = f"""os.mkdir('work'); os.rename('input', 'work/input')
try: {LATE_READ}; shutil.copy('work/input', 'output')
finally: {removal}"""
    if uses_kernel:
        assert "cannot be replayed" in find_refusal(project, [REFUSED_CELL], [cell])
    else:
        project.run([REFUSED_CELL])
        assert "cannot go back" in project.run([REFUSED_CELL, cell], exit_code=1).process.stderr
    (path,) = project.directory.glob("work*/input*")
    assert path.read_bytes() == content


@pytest.mark.xfail(reason="the globals of a named function count as unconditional reads", strict=True)
def test_named_but_uncalled_function_replays_no_expensive_cell(project):
    project.run(cells := [IMPORTS, EXPENSIVE + SLOW_CELL])
    cell = "def read_items(): return list(items)\nprint(read_items.__name__)"
    project.check([*cells, cell], executed=[3], replayed=[])


def test_os_remove_as_class_attribute_is_not_bound(project):
    cell = "class Storage: remove_file = os.remove\nopen('old', 'w').close()\nStorage().remove_file('old')"
    assert project.run([IMPORTS, cell, "print(os.path.exists('old'))"]).texts[-1] == "False\n"


@pytest.mark.parametrize(
    ("change", "expression"),
    [("os.environ['SCALE'] = '/'", "os.getenv('SCALE')"), ("os.chdir('/')", "os.getcwd()")],
)
def test_replay_keeps_settings_that_its_cell_did_not_use(project, change, expression):
    method = f"def step(self): return {expression}"
    assert execute_during_replay(project, "pass", method, "thread.result", change) == "/\n"


@pytest.mark.xfail(reason="the tracer's wrapper of a built-in function is bound as a method", strict=True)
def test_os_getcwd_as_class_attribute_is_not_bound(project):
    cell = "class Storage: get_directory = os.getcwd\nprint(Storage().get_directory is os.getcwd)"
    assert project.run([IMPORTS, cell]).texts[-1] == "True\n"
