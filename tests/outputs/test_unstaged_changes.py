"""A task that changes a real file makes all its changes in the order of its calls."""

import os
import sqlite3
import subprocess
import sys
import tempfile
import textwrap
from pathlib import Path

import pytest

from tests.support.traced_process import TracedProcess, read_tree

SCRIPT = """
import contextlib, fcntl, os, shutil, sqlite3, time
from pathlib import Path
import recell

@recell.task(retries={retries})
def run_step(index):
{body}

try:
    print(run_step.map(range({count})).result())
except ValueError:
    print("raised")
"""
INCREMENT = """
with open("counter", "r+") as file:
    count = int(file.read())
    time.sleep(0.05)
    file.seek(0)
    file.write(str(count + 1))
"""
REWRITE = """
count = int(Path("counter").read_text())
time.sleep(0.05)
Path("counter").write_text(str(count + 1))
"""
EXCLUSIVE_LOCK = """
while True:
    with contextlib.suppress(FileExistsError):
        {acquire}
        break
    time.sleep(0.01)
{{update}}
{release}
"""
LOCKS = {
    "lockf": "lock = open('lock', 'w'); fcntl.lockf(lock, fcntl.LOCK_EX)\n{update}\nlock.close()",
    "truncating flock": "lock = open('lock', 'w'); fcntl.flock(lock, fcntl.LOCK_EX)\n{update}\nlock.close()",
    "flock": "lock = os.open('lock', os.O_RDWR | os.O_CREAT); fcntl.flock(lock, fcntl.LOCK_EX)\n"
    "{update}\nos.close(lock)",
    "mkdir": EXCLUSIVE_LOCK.format(acquire="os.mkdir('lock')", release="os.rmdir('lock')"),
    "exclusive": EXCLUSIVE_LOCK.format(acquire="open('lock', 'x').close()", release="os.unlink('lock')"),
}


@pytest.fixture
def run_map(cluster, tmp_path):
    def run_script(body, count=1, retries=0):
        source = SCRIPT.format(body=textwrap.indent(body, "    "), count=count, retries=retries)
        process = subprocess.run(
            [sys.executable, "-c", source], cwd=tmp_path, capture_output=True, text=True, timeout=240
        )
        assert process.returncode == 0, process.stderr
        return process.stdout.strip()

    return run_script


@pytest.mark.parametrize("update", [INCREMENT, REWRITE], ids=["in place", "rewrite"])
@pytest.mark.parametrize("lock", LOCKS)
def test_no_update_under_a_lock_is_lost(run_map, tmp_path, lock, update):
    (tmp_path / "counter").write_text("0")
    run_map(LOCKS[lock].format(update=update), count=8)
    assert (tmp_path / "counter").read_text() == "8"


@pytest.mark.parametrize("lock", ["lockf", "truncating flock", "mkdir", "exclusive"])
def test_lock_guards_a_file_that_was_opened_before_it(run_map, tmp_path, lock):
    (tmp_path / "counter").write_text("0")
    update = "count = int(os.pread(file, 9, 0)); time.sleep(0.2); os.pwrite(file, b'%d' % (count + 1), 0)"
    run_map("file = os.open('counter', os.O_RDWR)\n" + LOCKS[lock].format(update=update), count=8)
    assert (tmp_path / "counter").read_text() == "8"


def test_staged_mkdir_counts_as_a_lock_while_another_process_releases_it(tmp_path):
    source = "try: os.mkdir('lock'); os.rmdir('lock'); result = True\nexcept FileExistsError: result = False"
    command = [sys.executable, "-c", "import os\nwhile True: os.mkdir('lock'); os.rmdir('lock')"]
    with TracedProcess(tmp_path) as process, subprocess.Popen(command, cwd=tmp_path) as competitor:
        try:
            executions = [process.execute(source, stage_writes=True) for _ in range(200)]
        finally:
            competitor.kill()
    assert all(str(tmp_path / "lock") in item.log.transient_paths for item in executions if item.result)


def test_mkdir_excludes_a_task_that_had_found_the_lock_absent(run_map, tmp_path, marker_directory):
    (tmp_path / "counter").write_text("0")
    body = f"""
def wait_for_marker(name):
    while not os.path.exists(f"{marker_directory}/{{name}}"):
        time.sleep(0.01)

if index:
    os.path.exists("lock")
    Path("{marker_directory}/probed").touch()
wait_for_marker("locked" if index else "probed")
"""
    update = INCREMENT.replace(
        "time.sleep(0.05)", f"Path('{marker_directory}/locked').touch(); time.sleep(1)"
    )
    run_map(body + LOCKS["mkdir"].format(update=update), count=2)
    assert (tmp_path / "counter").read_text() == "2"


@pytest.fixture
def marker_directory(tmp_path_factory, monkeypatch):
    monkeypatch.setenv("RECELL_IGNORE_PATHS", str(directory := tmp_path_factory.mktemp("markers")))
    return directory


@pytest.mark.parametrize("lock", ["lockf", "truncating flock", "exclusive", "mkdir"])
def test_lock_excludes_tasks_that_hold_an_ignored_lock(run_map, tmp_path, marker_directory, lock):
    (tmp_path / "counter").write_text("0")
    marker = f"open(f'{marker_directory}/{{index}}', 'x').close()\n"
    run_map(marker + LOCKS[lock].format(update="time.sleep(0.2)" + INCREMENT), count=8)
    assert (tmp_path / "counter").read_text() == "8"
    assert len(os.listdir(marker_directory)) == 8


def test_task_that_cannot_take_its_lock_fails_before_the_update(run_map, tmp_path, marker_directory):
    (tmp_path / "counter").write_text("0")
    marker = f"with open('{marker_directory}/rows', 'x') as rows: rows.write('row')\n"
    with pytest.raises(AssertionError, match="exclusively in an ignored directory"):
        run_map(marker + LOCKS["lockf"].format(update=INCREMENT))
    assert read_tree(tmp_path) == {"counter": b"0"}
    assert read_tree(marker_directory) == {"rows": b"row"}


def test_hard_link_to_an_input_shares_its_inode(run_map, tmp_path):
    (tmp_path / "rows").write_text("header")
    for _ in range(2):
        run_map("os.link('rows', 'link')")
        assert (tmp_path / "link").samefile(tmp_path / "rows")
        (tmp_path / "link").unlink()


@pytest.mark.xfail(strict=True, reason="A hard link in a temporary directory is staged as a copy")
def test_hard_link_moved_from_a_temporary_directory_shares_its_inode(run_map, tmp_path):
    (tmp_path / "rows").write_text("header")
    run_map(
        "import tempfile\nwith tempfile.TemporaryDirectory() as name:\n"
        "    os.link('rows', name + '/link'); os.rename(name + '/link', 'link')"
    )
    assert (tmp_path / "link").samefile(tmp_path / "rows")


def test_moved_file_keeps_its_present_mode(run_map, tmp_path):
    for mode in (0o644, 0o600):
        (tmp_path / "new").write_text("row")
        (tmp_path / "new").chmod(mode)
        run_map("os.rename('new', 'done')")
        assert (tmp_path / "done").stat().st_mode & 0o777 == mode
        (tmp_path / "done").unlink()


@pytest.mark.parametrize("mode", ["a", "r+"])
@pytest.mark.parametrize("is_output_first", [True, False])
def test_failed_task_keeps_the_output_that_its_log_lists(run_map, tmp_path, mode, is_output_first):
    (tmp_path / "log").touch()
    steps = ["Path('out').write_text('1')", f"with open('log', '{mode}') as file: file.write('out')"]
    body = "\n".join(steps if is_output_first else reversed(steps))
    assert run_map(f"{body}\nraise ValueError", retries=1) == "raised"
    assert read_tree(tmp_path) == {"out": b"1", "log": b"out"}


def test_task_that_moved_files_in_place_is_not_retried(run_map, tmp_path):
    for name in ("current", "next"):
        (tmp_path / name).write_text(name)
    body = "os.rename('current', 'previous'); os.rename('next', 'current'); os.symlink('current', 'link')"
    assert run_map(f"{body}\nraise ValueError", retries=1) == "raised"
    assert read_tree(tmp_path) == {"previous": b"current", "current": b"next", "link": b"next"}


@pytest.fixture
def other_volume():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        yield Path(name)


def test_open_output_on_another_file_system_keeps_later_writes(run_map, other_volume):
    run_map(f"with open('{other_volume}/out', 'w') as file: os.symlink('a', 'link'); file.write('1')")
    assert read_tree(other_volume) == {"out": b"1"}


def test_parent_keeps_an_output_open_while_its_tasks_append(run_map, tmp_path, other_volume):
    body = f"""
@recell.task
def log_and_read(path):
    with open("log", "a") as file:
        file.write("1")
    return path and Path(path).read_text()

log_and_read.submit("").result()
Path("closed").write_text("2")
with open("{other_volume}/out", "w") as file:
    file.write(log_and_read.submit("closed").result())
"""
    run_map(body)
    assert read_tree(tmp_path) == {"log": b"11", "closed": b"2"}
    assert read_tree(other_volume) == {"out": b"2"}


def test_tasks_query_one_database_in_wal_mode(run_map, tmp_path):
    connection = sqlite3.connect(tmp_path / "db")
    connection.executescript("pragma journal_mode=wal; create table t (x); insert into t values (7)")
    connection.close()
    body = """
with contextlib.closing(sqlite3.connect("db")) as connection:
    (value,) = connection.execute("select x from t").fetchone()
    time.sleep(0.002 * (index % 5))
Path(f"out{index}").write_text(str(value))
return value
"""
    for _ in range(2):
        assert run_map(body, count=200) == str([7] * 200)
    assert len(list(tmp_path.glob("out*"))) == 200


def test_query_before_a_write_stays_staged_and_reusable(tmp_path):
    connection = sqlite3.connect(tmp_path / "db")
    connection.executescript("create table t (x)")
    connection.close()
    source = "import sqlite3; c = sqlite3.connect('db')\nwith open('out', 'w') as file:\n"
    source += "  file.write(str(c.execute('select * from t').fetchall())); c.close()"
    with TracedProcess(tmp_path) as process:
        assert process.execute(source, stage_writes=True).describe_changes() == []
    assert os.listdir(tmp_path) == ["db"]


def test_failure_to_apply_a_move_keeps_its_source(tmp_path):
    (tmp_path / "out").mkdir()
    (tmp_path / "in").write_text("1")
    remove_destination = f"os.rmdir('/proc/self/root{tmp_path}/out')"  # The path is not tracked.
    source = f"os.rename('in', 'out/in'); {remove_destination}\n"
    source += "try: os.symlink('in', 'link')\nexcept OSError: result = 'failed'"
    with TracedProcess(tmp_path) as process:
        assert process.execute(source, stage_writes=True).result == "failed"
    assert read_tree(tmp_path) == {"in": b"1"}


def test_result_stands_although_another_process_has_created_its_lock_file(run_map, tmp_path, monkeypatch):
    monkeypatch.setenv("RECELL_IGNORE_PATHS", str(tmp_path / "attempts"))
    body = """
from recell.execution.task_context import get_task_context

get_task_context().finalizers.append(Path("lock").touch)  # It runs before the client's check.
with open("attempts", "a") as file:
    file.write("1")
os.close(os.open("lock", os.O_RDWR | os.O_CREAT))
os.unlink("lock")
return 0
"""
    assert run_map(body) == "[0]"
    assert (tmp_path / "attempts").read_text() == "1"


@pytest.mark.parametrize("entry", ["FIFO", "not UTF-8", "read-only directory"])
def test_directory_with_an_entry_that_cannot_be_copied_is_moved_whole(run_map, tmp_path, entry):
    (source := tmp_path / "in").mkdir()
    if entry == "read-only directory":
        (source / "a").mkdir()
        (source / "a/file").touch()
        (source / "a").chmod(0o555)
    else:
        os.mkfifo(source / "a") if entry == "FIFO" else (source / os.fsdecode(b"a\xff")).touch()
    (source / "z").touch()
    expected = {path.relative_to(source): path.stat().st_ino for path in source.rglob("*")}
    run_map("os.rename('in', 'out')")
    destination = tmp_path / "out"
    assert {path.relative_to(destination): path.stat().st_ino for path in destination.rglob("*")} == expected
    assert not source.exists()


@pytest.mark.parametrize("acquire", ["open(lock, 'x').close()", "os.mkdir(lock)"])
def test_task_with_a_lock_in_an_ignored_directory_is_not_restarted(run_map, tmp_path, monkeypatch, acquire):
    (locks := tmp_path / "locks").mkdir()
    monkeypatch.setenv("RECELL_IGNORE_PATHS", str(locks))
    run_map(f"lock = '{locks}/lock'; {acquire}; os.mkdir('out'); open('out/log', 'a').write('1')")
    assert (tmp_path / "out/log").read_text() == "1"


def test_reader_under_a_lock_sees_no_partial_update(run_map, tmp_path):
    (tmp_path / "pair").write_text("00")
    update = """
with open("pair", "r+b" if index % 2 else "rb", buffering=0) as file:
    values = []
    for position in range(2):
        values.append(int(os.pread(file.fileno(), 1, position)))
        if index % 2:
            os.pwrite(file.fileno(), b"%d" % (values[-1] + 1), position)
        time.sleep(0.15 if index % 2 else 0.1)
"""
    assert run_map(LOCKS["lockf"].format(update=update) + "\nreturn values[0] - values[1]", count=16) == str(
        [0] * 16
    )


def test_reader_whose_private_lock_missed_an_update_starts_again(run_map, tmp_path):
    (tmp_path / "value").write_text("old")
    # The write through an untracked path stands for another task, which holds the real lock.
    update = f"""
first_value = Path("value").read_text()
Path("/proc/self/root{tmp_path}/value").write_text("newer")
values = first_value, Path("value").read_text()
"""
    assert run_map(LOCKS["lockf"].format(update=update) + "\nreturn values") == "[('newer', 'newer')]"


@pytest.mark.parametrize(
    "source", ["open('lock', 'x').close(); os.unlink('lock')", "os.mkdir('lock'); os.rmdir('lock')"]
)
def test_released_lock_is_not_deleted_again_by_the_client(tmp_path, source):
    with TracedProcess(tmp_path) as process:
        assert process.execute(source, stage_writes=True).trace.writes == []


NESTED_CONVERSION = """
recell.task(lambda: Path("level").write_text(str(int(Path("level").read_text()) - 273))).submit().result()
"""


@pytest.mark.parametrize("ending", ["pass", "raise ValueError", "os._exit(1)"])
def test_parent_does_not_repeat_a_nested_rewrite(run_map, tmp_path, ending):
    (tmp_path / "level").write_text("300")
    if ending == "os._exit(1)":
        with pytest.raises(AssertionError, match="was stopped before it modified"):
            run_map(NESTED_CONVERSION + ending, retries=1)
    else:
        assert run_map(NESTED_CONVERSION + ending, retries=1) == ("[None]" if ending == "pass" else "raised")
    assert (tmp_path / "level").read_text() == "27"


@pytest.mark.parametrize("padding_size", [0, 40_000_000])
def test_parent_repeats_nested_rewrites_of_a_recreated_file(
    run_map, tmp_path, marker_directory, padding_size
):
    creation = (
        f"recell.task(lambda: Path('level').write_text('600' + ' ' * {padding_size})).submit().result()"
    )
    crash = f"if not os.listdir('{marker_directory}'): Path('{marker_directory}/a').touch(); os._exit(1)"
    assert run_map(creation + NESTED_CONVERSION * 2 + crash, retries=1) == "[None]"
    assert (tmp_path / "level").read_text() == "54"


CONFLICTING_PARENT = """
def append_row(index):
    with open("rows", "a") as file:
        file.write(str(index))

recell.task(append_row).submit(index).result()
if not os.path.exists("grid"):
    Path("grid").write_text(str(index))
Path("{marker_directory}", str(index)).touch()
while len(os.listdir("{marker_directory}")) < 2:
    time.sleep(0.01)
"""


def test_conflicting_parent_does_not_repeat_nested_appends(run_map, tmp_path, marker_directory):
    with pytest.raises(AssertionError, match="were not published, because another process changed"):
        run_map(CONFLICTING_PARENT.format(marker_directory=marker_directory), count=2)
    assert sorted((tmp_path / "rows").read_text()) == ["0", "1"]


def test_parent_returns_the_outputs_that_it_found_absent(run_map, tmp_path):
    (tmp_path / "a").touch()
    body = """
names = [name for name in "abc" if not os.path.exists(name)]
recell.task(lambda name: Path(name).write_text(name)).map(names).result()
return names
"""
    assert [run_map(body), run_map(body)] == ["[['b', 'c']]", "[[]]"]


@pytest.mark.xfail(strict=True, reason="a restart without staging would repeat the nested task's update")
def test_parent_takes_its_lock_after_a_nested_update(run_map, tmp_path):
    (tmp_path / "counter").write_text("0")
    nested_update = f"def increment():{textwrap.indent(INCREMENT, '    ')}"
    nested_update += "recell.task(increment).submit().result()\n"
    run_map(nested_update + LOCKS["lockf"].format(update=INCREMENT))
    assert (tmp_path / "counter").read_text() == "2"


@pytest.mark.xfail(strict=False, reason="a second attempt would repeat the nested task's update")
def test_conflicting_parent_succeeds_after_a_nested_append(run_map, marker_directory):
    assert run_map(CONFLICTING_PARENT.format(marker_directory=marker_directory), count=2) == "[None, None]"
