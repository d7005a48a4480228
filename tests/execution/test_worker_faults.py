"""Workers that die, pause, drain or change their packages, on real clusters."""

import asyncio
import contextlib
import os
import signal
import sqlite3
import subprocess
import sys
import textwrap
import time
from functools import partial
from unittest import mock

import pytest

from recell.cluster.placement import RoutingTable
from recell.execution.messages import Ancestor
from recell.execution.worker.claims import Claims
from recell.execution.worker.writers import MARK_INTERVAL
from recell.tracing.outputs.orphaned_files import ORPHAN_ATTRIBUTE
from tests.support.cluster import RECELL_COMMAND, wait_until
from tests.support.notebook_format import nbformat

# A task records each start in `signals`, which is not tracked, and runs until `signals/gate` exists.
GATED_TASK = """
import os, time
import recell

@recell.task
def wait_for_gate(index):
    with open("signals/starts", "a") as file:
        file.write("x")
    while not os.path.exists("signals/gate"):
        time.sleep(0.02)
    return os.urandom(8).hex()
"""


class Client:
    def __init__(self, cluster, directory):
        self.directory = directory
        self.signals = directory / "signals"
        self.signals.mkdir()
        (self.signals / "starts").touch()
        self.environment = {
            **os.environ,
            "RECELL_CLUSTER": str(cluster.cluster_file),
            "RECELL_IGNORE_PATHS": str(self.signals),
        }
        self.processes = []

    def start_process(self, *command):
        options = {"cwd": self.directory, "env": self.environment, "text": True}
        self.processes.append(
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, **options)
        )
        return self.processes[-1]

    def start_script(self, source="print(wait_for_gate.submit(0).result())"):
        (self.directory / "script.py").write_text(GATED_TASK + textwrap.dedent(source))
        return self.start_process(sys.executable, "script.py")

    def count_starts(self):
        return (self.signals / "starts").stat().st_size

    def open_gate(self):
        (self.signals / "gate").touch()


def read_output(process):
    stdout, stderr = process.communicate(timeout=120)
    assert process.returncode == 0, stderr
    return stdout.strip()


@pytest.fixture
def create_client(create_cluster, tmp_path):
    clients = []

    def start_cluster(**options):
        cluster = create_cluster(**options)
        clients.append(Client(cluster, tmp_path))
        return cluster, clients[-1]

    yield start_cluster
    for process in (process for client in clients for process in client.processes):
        process.kill()
        process.wait()


def test_task_of_a_killed_worker_runs_elsewhere(create_client):
    cluster, client = create_client(stores=1, workers=1)
    script = client.start_script()
    wait_until(lambda: client.count_starts() == 1)
    cluster.kill_nodes("worker-0")
    cluster.start_nodes("worker-0")
    wait_until(lambda: client.count_starts() == 2)
    client.open_gate()
    assert len(read_output(script)) == 16


def test_append_repeated_after_a_lost_worker_fails_the_call(create_client):
    cluster, client = create_client(stores=1, workers=1)
    (client.directory / "series.txt").write_text("0")
    source = """
        @recell.task
        def append_step():
            with open("series.txt", "a") as file:
                file.write("1")
            wait_for_gate(0)

        append_step.submit().result()
    """
    script = client.start_script(source)
    wait_until(lambda: client.count_starts() == 1)
    cluster.kill_nodes("worker-0")
    client.open_gate()
    cluster.start_nodes("worker-0")
    assert "may have been applied twice" in script.communicate(timeout=120)[1]
    assert script.returncode == 1


@pytest.mark.parametrize("tracer", ["seccomp", "ptrace"])
def test_store_restart_fails_no_nested_task_between_two_updates(create_client, monkeypatch, tracer):
    monkeypatch.setenv("RECELL_TRACER", tracer)
    cluster, client = create_client(stores=1, workers=1)
    (client.directory / "counter").write_text("0")
    source = """
        @recell.task
        def update_files():
            with open("series.txt", "a") as file:
                file.write("1")
            wait_for_gate(0)
            with open("counter", "r+") as file:
                file.write("1")

        recell.task(lambda: update_files.submit().result()).submit().result()
    """
    script = client.start_script(source)
    wait_until(lambda: client.count_starts() == 1)
    cluster.kill_nodes("store-0")
    client.open_gate()
    cluster.start_nodes("store-0")
    read_output(script)
    assert [(client.directory / name).read_text() for name in ("series.txt", "counter")] == ["1", "1"]


UNSTAGED_TASK = """
    @recell.task
    def write_result(text, mode):
        with open("progress.log", "a") as file:
            file.write(text)
        open(text + ".txt", "w").close()  # This ends staging.
        file = mode and open("result.txt", mode)
        if text == "old":
            wait_for_gate(0)
        with file or open("result.txt", "w") as file:
            file.write(text)

"""
DIRECT_CALL = "write_result.submit('old', %r).result()"
NESTED_CALL = "recell.task(lambda: write_result.submit('old', %r).result()).submit().result()"


@pytest.mark.parametrize(
    ("first_call", "is_notebook"),
    [
        (DIRECT_CALL % None, False),
        (DIRECT_CALL % "w", True),
        (DIRECT_CALL % "w+", False),
        (DIRECT_CALL % "a", True),
        (NESTED_CALL % "w+", False),
    ],
)
def test_task_of_a_killed_client_keeps_the_output_of_a_later_run(create_client, first_call, is_notebook):
    """The first task has its output open when the second run starts, or opens it afterwards."""
    cluster, client = create_client(stores=1, workers=2)
    script = client.start_script(textwrap.dedent(UNSTAGED_TASK) + first_call)
    wait_until(lambda: client.count_starts() == 1)
    script.kill()
    script.wait()
    if is_notebook:
        cell = nbformat.v4.new_code_cell("with open('result.txt', 'w') as file: file.write('new')")
        nbformat.write(nbformat.v4.new_notebook(cells=[cell]), client.directory / "later.ipynb")
        later_run = client.start_process(*RECELL_COMMAND, "run", "later.ipynb")
    else:
        later_run = client.start_script(UNSTAGED_TASK + "    write_result.submit('new', 'w').result()")
    notice = next((line for line in later_run.stderr if "interrupted run" in line), "")
    client.open_gate()
    read_output(later_run)
    wait_until(
        lambda: not any(node["metrics"].get("worker_busy_slots") for node in cluster.get_statuses().values())
    )
    assert (client.directory / "result.txt").read_text() == "new"
    assert "write_result (process " in notice


def kill_client_of_writer(create_client, mode, lock=""):
    """Return the cluster, the client, and the source of the task that has result.txt open."""
    cluster, client = create_client(stores=1, workers=2)
    (client.directory / "later").mkdir()
    task = textwrap.dedent(UNSTAGED_TASK).replace('"result.txt"', repr(str(client.directory / "result.txt")))
    first_task = task.replace("wait_for_gate(0)", f"{lock}wait_for_gate(0)")
    script = client.start_script(first_task + DIRECT_CALL % mode)
    wait_until(lambda: client.count_starts() == 1)
    script.kill()
    script.wait()
    return cluster, client, task


def start_later_notebook(client, source):
    path = client.directory / "later/later.ipynb"
    nbformat.write(nbformat.v4.new_notebook(cells=[nbformat.v4.new_code_cell(source)]), path)
    return client.start_process(*RECELL_COMMAND, "run", path)


def finish_writer(cluster, client):
    """A worker's own metrics may date from before the task."""
    client.open_gate()
    wait_until(lambda: not cluster.get_statuses()["store-0"]["metrics"]["queue_claimed_tasks"])


@pytest.mark.parametrize(
    ("mode", "is_notebook", "has_mark"),
    [("w", False, True), ("w+", True, True), ("w+", True, False), ("a", True, True)],
)
def test_task_of_a_killed_client_keeps_the_output_of_a_run_in_another_directory(
    create_client, mode, is_notebook, has_mark
):
    """A file lacks the mark at first, and on a file system without extended attributes."""
    cluster, client, task = kill_client_of_writer(create_client, mode)
    path = client.directory / "result.txt"
    try:
        os.setxattr(client.directory / "later", "user.test", b"")
    except OSError:
        pytest.skip("the file system has no extended attributes")
    wait_until(lambda: ORPHAN_ATTRIBUTE in os.listxattr(path))
    if not has_mark:
        os.removexattr(path, ORPHAN_ATTRIBUTE)
    if is_notebook:
        read_output(start_later_notebook(client, f"with open({str(path)!r}, 'w') as file: file.write('new')"))
    else:
        read_output(client.start_script(f"os.chdir('later'){task}write_result.submit('new', 'w').result()"))
    finish_writer(cluster, client)
    wait_until(lambda: ORPHAN_ATTRIBUTE not in os.listxattr(path))
    assert path.read_text() == "new"


def test_task_of_a_killed_client_keeps_the_update_of_a_cell_that_was_running(create_client, request):
    cluster, client = create_client(stores=1, workers=1)
    (client.directory / "later").mkdir()
    path, signals = client.directory / "result.txt", client.signals
    source = f"""import os, time
open('{signals}/running', 'w').close()
while not os.path.exists('{signals}/killed'):
    time.sleep(0.02)
with open('{path}', 'r+') as file:
    file.write('new')"""
    run = start_later_notebook(client, source)
    wait_until((signals / "running").exists)
    script = client.start_script(textwrap.dedent(UNSTAGED_TASK) + DIRECT_CALL % "w")
    wait_until(lambda: client.count_starts() == 1)
    script.kill()
    script.wait()
    (signals / "killed").touch()
    run.communicate(timeout=120)
    finish_writer(cluster, client)
    request.applymarker(
        pytest.mark.xfail(strict=True, reason="the cell began before the other run was killed")
    )
    assert run.returncode or path.read_text() == "new"


@pytest.mark.parametrize("has_hard_link", [True, False], ids=["hard link", "lock"])
def test_run_cannot_change_a_file_that_it_cannot_take_from_a_killed_run(create_client, has_hard_link):
    lock = "" if has_hard_link else "import fcntl; fcntl.lockf(file, fcntl.LOCK_EX); "
    cluster, client, task = kill_client_of_writer(create_client, "w", lock)
    path = client.directory / "result.txt"
    write = f"with open({str(path)!r}, %r) as file: file.write('new')"
    script = f"os.chdir('later'){task}def write():\n    %s\nrecell.task(write).submit().result()"
    runs = [partial(client.start_script, f"os.chdir('later'){task}write_result.submit('new', 'w').result()")]
    runs.append(partial(start_later_notebook, client, write % ("w" if has_hard_link else "r+")))
    runs.append(partial(client.start_script, script % (write % "a")))
    if has_hard_link:
        os.link(path, client.directory / "link.txt")
    for start_run in runs:
        stderr = (run := start_run()).communicate(timeout=60)[1]
        assert run.returncode == 1 and "because the task write_result (process " in stderr, stderr
    finish_writer(cluster, client)
    assert path.read_text() == "old"
    read_output(start_later_notebook(client, write % "w"))
    assert path.read_text() == "new"


@pytest.mark.parametrize("first_name", ["result.txt", "other.txt"])
def test_task_of_a_killed_client_does_not_reopen_a_later_output_for_appending(create_client, first_name):
    cluster, client = create_client(stores=1, workers=1)
    (client.directory / "later").mkdir()
    (client.directory / first_name).write_text("header")
    script = client.start_script(f"""
        @recell.task
        def append_rows():
            for _ in range(2):  # The second append ends staging.
                with open({first_name!r}, "a") as file:
                    file.write("old")
            wait_for_gate(0)
            with open("result.txt", "a") as file:
                file.write("old")

        append_rows.submit().result()
    """)
    wait_until(lambda: client.count_starts() == 1)
    script.kill()
    script.wait()
    read_output(start_later_notebook(client, "with open('../result.txt', 'w') as file: file.write('new')"))
    finish_writer(cluster, client)
    assert (client.directory / "result.txt").read_text() == "new"


def test_task_of_a_killed_client_does_not_append_to_a_later_output_with_equal_content(create_client):
    cluster, client = create_client(stores=1, workers=1)
    (client.directory / "later").mkdir()
    script = client.start_script("""
        @recell.task
        def append_rows():
            for index in range(4):
                if index == 3:
                    wait_for_gate(0)
                with open("result.txt", "a") as file:
                    file.write("row")

        append_rows.submit().result()
    """)
    wait_until(lambda: client.count_starts() == 1)
    script.kill()
    script.wait()
    source = "with open('../result.txt', 'w') as file: file.write('row' * 3)"
    read_output(start_later_notebook(client, source))
    finish_writer(cluster, client)
    assert (client.directory / "result.txt").read_text() == "row" * 3


def test_run_shares_a_log_and_a_database_with_a_killed_run_in_another_directory(create_client):
    connect = "import sqlite3; database = sqlite3.connect('%sa.db'); database.execute('create table %s(x)'); "
    cluster, client, _ = kill_client_of_writer(create_client, "a", connect % ("", "old"))
    read_output(
        start_later_notebook(client, connect % ("../", "new") + "open('../result.txt', 'a').write('new')")
    )
    finish_writer(cluster, client)
    assert (client.directory / "result.txt").read_text() == "newold"


@pytest.mark.parametrize("state", ["lost", "unassigned", "new", "settled"])
def test_nested_task_is_failing_over_with_any_queue(state):
    """The task's own queue is healthy. The other one may hold the call of its outermost ancestor."""

    async def is_failing_over(ancestors):
        queue = mock.Mock(is_closed=False)
        store = mock.Mock(routes=RoutingTable(primaries=["own", None if state == "unassigned" else "other"]))
        claims = Claims(store, {"own": queue} | ({} if state == "lost" else {"other": queue}), mock.Mock())
        if state == "new":
            claims.record_failover()
        record = mock.Mock(queue=queue, resubmission_deadline=0.0, call=mock.Mock(ancestors=ancestors))
        return claims.is_failing_over(record)

    assert asyncio.run(is_failing_over([Ancestor(1, b"")])) == (state != "settled")
    assert not asyncio.run(is_failing_over([]))


def test_store_outage_does_not_detach_the_open_file_of_a_living_run(create_client):
    cluster, client = create_client(stores=1, workers=1)
    source = """
        @recell.task
        def restart_log():
            with open("progress.log", "a") as file:
                wait_for_gate(0)
                open("progress.log", "w").close()
                file.write("final")

        restart_log.submit().result()
    """
    script = client.start_script(source)
    wait_until(lambda: client.count_starts() == 1)
    cluster.kill_nodes("store-0")
    time.sleep(4 * MARK_INTERVAL)  # The expected outcome is that nothing happens.
    client.open_gate()
    time.sleep(MARK_INTERVAL)
    cluster.start_nodes("store-0")
    read_output(script)
    assert (client.directory / "progress.log").read_text() == "final"


def test_run_waits_for_no_writer_of_a_living_run_or_of_another_directory(create_client):
    _, client = create_client(stores=1, workers=2)
    script = client.start_script(textwrap.dedent(UNSTAGED_TASK) + NESTED_CALL % "w")
    wait_until(lambda: client.count_starts() == 1)
    source = "print(recell.task(lambda: 7).submit().result())"
    assert read_output(client.start_script(source)) == "7"
    script.kill()
    script.wait()
    assert read_output(client.start_script(f"os.chdir('signals')\n{source}")) == "7"


def test_unrelated_run_does_not_wait_for_a_killed_task_that_only_logged(create_client, request):
    _, client = create_client(stores=1, workers=2)
    source = """
        @recell.task
        def log_and_wait():
            with open("progress.log", "a") as file:
                file.write("started")
            wait_for_gate(0)

        log_and_wait.submit().result()
    """
    script = client.start_script(source)
    wait_until(lambda: client.count_starts() == 1)
    script.kill()
    script.wait()
    later_run = client.start_script("print(recell.task(lambda: 7).submit().result())")
    has_waited = any("interrupted run" in line for line in later_run.stderr)
    client.open_gate()
    assert read_output(later_run) == "7"
    request.applymarker(pytest.mark.xfail(strict=True, reason="the wait ignores which files a task changes"))
    assert not has_waited


def test_shell_may_terminate_the_process_group_of_its_task(create_client):
    _, client = create_client(stores=1, workers=1)
    source = """
        import subprocess

        @recell.task
        def run_shell():
            assert os.getpgrp() == os.getpid(), "the signal would reach other processes"
            command = "trap 'kill 0' EXIT; echo 42"
            return int(subprocess.run(command, shell=True, capture_output=True).stdout)

        print(run_shell.submit().result())
    """
    assert read_output(client.start_script(source)) == "42"


def test_nested_task_is_cancelled_only_after_the_last_timeout_of_its_parent(create_client):
    cluster, client = create_client(stores=1, workers=2)
    source = "recell.task(timeout=3, retries=1)(lambda: wait_for_gate.submit(0).result()).submit().result()"
    assert "exceeded its timeout" in client.start_script(source).communicate(timeout=120)[1]
    assert client.count_starts() <= 1
    wait_until(lambda: not cluster.get_statuses()["store-0"]["metrics"].get("queue_claimed_tasks"))


def test_retry_of_a_parent_starts_although_its_endless_nested_task_holds_every_slot(create_client):
    _, client = create_client(stores=1, workers=1)
    source = "recell.task(timeout=3, retries=1)(lambda: wait_for_gate.submit(0).result()).submit().result()"
    assert "exceeded its timeout" in client.start_script(source).communicate(timeout=120)[1]


@pytest.mark.parametrize(
    "statement",
    ["while not ref.done(): time.sleep(0.02)", "ref.add_done_callback(finished.put); finished.get()"],
)
def test_parent_that_polls_frees_its_slot(create_client, statement):
    _, client = create_client(stores=1, workers=1)
    source = f"""
        import queue

        @recell.task
        def poll_call(index):
            ref, finished = recell.task(lambda: index).submit(), queue.Queue()
            {statement}
            return ref.result()

        print(poll_call.map(range(4)).result())
    """
    assert read_output(client.start_script(source)) == "[0, 1, 2, 3]"


def test_interrupt_waits_for_no_failover_while_every_store_is_down(create_client):
    cluster, client = create_client(stores=1, workers=1)
    source = """
        import signal
        from recell.execution import queue_client

        signal.signal(signal.SIGINT, signal.default_int_handler)
        try:
            wait_for_gate.submit(0).result()
        finally:
            queue_client.CANCELLATION_TIMEOUT = 3600
    """
    script = client.start_script(source)
    wait_until(lambda: client.count_starts() == 1)
    cluster.kill_nodes("store-0")
    script.send_signal(signal.SIGINT)
    assert "KeyboardInterrupt" in script.communicate(timeout=45)[1]


SQLITE_STEP = "db = sqlite3.connect('counter.db'); db.execute({!r}).fetchall(); db.commit()"
# Each has an update, and an expression for the number of times that it was applied.
READ_WRITE_UPDATES = {
    "r+": (
        "with open('counter', 'r+') as file: file.write(file.read()[0])",
        "os.path.getsize('counter') - 1",
    ),
    "sqlite": (
        SQLITE_STEP.format("INSERT INTO steps VALUES (1)"),
        "sqlite3.connect('counter.db').execute('SELECT count(*) FROM steps').fetchone()[0]",
    ),
}


def restart_worker_after_statement(create_client, statement, is_nested=False):
    """Return the client and its script, whose task executed `statement` before its worker was killed."""
    cluster, client = create_client(stores=1, workers=1)
    (client.directory / "counter").write_text("0")
    with contextlib.closing(sqlite3.connect(client.directory / "counter.db")) as database:
        database.executescript("CREATE TABLE steps (step)")
    source = f"""
        import sqlite3

        @recell.task
        def run_step():
            {statement}
            wait_for_gate(0)

        (recell.task(lambda: run_step.submit().result()) if {is_nested} else run_step).submit().result()
    """
    script = client.start_script(source)
    wait_until(lambda: client.count_starts() == 1)
    cluster.kill_nodes("worker-0")
    client.open_gate()
    cluster.start_nodes("worker-0")
    return client, script


@pytest.mark.parametrize(("update", "is_nested"), [("r+", False), ("r+", True), ("sqlite", False)])
def test_read_write_update_is_not_repeated_after_a_lost_worker(create_client, update, is_nested):
    statement, update_count = READ_WRITE_UPDATES[update]
    client, script = restart_worker_after_statement(create_client, statement, is_nested)
    assert "was stopped before it modified" in script.communicate(timeout=120)[1]
    command = [sys.executable, "-c", f"import os, sqlite3; print({update_count})"]
    assert subprocess.check_output(command, cwd=client.directory) == b"1\n"


def test_sqlite_query_runs_again_after_a_lost_worker(create_client):
    _, script = restart_worker_after_statement(create_client, SQLITE_STEP.format("SELECT * FROM steps"))
    errors = script.communicate(timeout=120)[1]
    assert script.returncode == 0, errors


GATED_APPEND = """
    @recell.task(cache={cache})
    def append_index(index):
        if {opens_first}:
            open("series.txt", "a").close()
        wait_for_gate(0)
        with open("series.txt", "a") as file:
            file.write(str(index))

    append_index.map(range({count})).result()
"""


@pytest.mark.parametrize("cache", [True, False])
def test_queue_failover_appends_running_and_queued_calls_once(create_client, cache):
    cluster, client = create_client(stores=1, workers=1)
    script = client.start_script(GATED_APPEND.format(cache=cache, opens_first=cache, count=5))
    wait_until(lambda: client.count_starts() == 1)
    cluster.kill_nodes("store-0")
    client.open_gate()
    cluster.start_nodes("store-0")
    read_output(script)
    assert sorted((client.directory / "series.txt").read_text()) == list("01234")


def test_attempt_that_opened_a_file_without_modifying_it_is_retried(cluster, tmp_path):
    source = """
        @recell.task(retries=1)
        def append_on_retry():
            with open("series.txt", "a") as file:
                if not os.path.exists("signals/gate"):
                    open("signals/gate", "w").close()
                    raise ValueError("first attempt")
                file.write("1")

        append_on_retry.submit().result()
    """
    read_output(Client(cluster, tmp_path).start_script(source))
    assert (tmp_path / "series.txt").read_text() == "1"


def test_expired_attempt_that_had_not_opened_its_file_never_appends(create_client):
    cluster, client = create_client(stores=1, workers=2)
    cluster.kill_nodes("worker-1")
    script = client.start_script(GATED_APPEND.format(cache=True, opens_first=False, count=1))
    wait_until(lambda: client.count_starts() == 1)
    cluster.pause_node("worker-0")
    cluster.start_nodes("worker-1")
    client.open_gate()
    read_output(script)
    cluster.resume_node("worker-0")
    os.kill(cluster.get_pid("worker-0"), signal.SIGTERM)
    wait_until(lambda: cluster.get_pid("worker-0") is None)
    assert (client.directory / "series.txt").read_text() == "0"


def test_paused_worker_cannot_replace_the_first_committed_result(create_client):
    cluster, client = create_client(stores=1, workers=2)
    cluster.kill_nodes("worker-1")
    script = client.start_script()
    wait_until(lambda: client.count_starts() == 1)
    cluster.pause_node("worker-0")
    cluster.start_nodes("worker-1")
    client.open_gate()
    first_value = read_output(script)
    cluster.resume_node("worker-0")
    os.kill(cluster.get_pid("worker-0"), signal.SIGTERM)
    wait_until(lambda: not cluster.get_pid("worker-0"))
    assert read_output(client.start_script()) == first_value
    assert client.count_starts() == 2


def test_draining_worker_saves_its_running_task(create_client):
    cluster, client = create_client(stores=1, workers=1)
    script = client.start_script()
    wait_until(lambda: client.count_starts() == 1)
    os.kill(cluster.get_pid("worker-0"), signal.SIGTERM)
    wait_until(lambda: cluster.get_statuses()["worker-0"]["state"] == "draining")
    client.open_gate()
    read_output(script)
    wait_until(lambda: not cluster.get_pid("worker-0"))


def test_running_task_of_a_killed_client_is_reused(create_client):
    _, client = create_client(stores=1, workers=2)
    script = client.start_script()
    wait_until(lambda: client.count_starts() == 1)
    script.kill()
    script = client.start_script()
    client.open_gate()
    read_output(script)
    assert client.count_starts() == 1


def test_cancellation_frees_the_slot(create_client):
    _, client = create_client(stores=1, workers=1)
    source = """
        ref = wait_for_gate.submit(0)
        while not os.path.getsize("signals/starts"):
            time.sleep(0.02)
        ref.cancel()
        print(recell.task(abs).submit(-1).result())
    """
    assert read_output(client.start_script(source)) == "1"


def test_task_over_the_memory_limit_fails_by_name(create_client):
    cluster, client = create_client(stores=1, workers=0)
    client.start_process(*RECELL_COMMAND, "node", cluster.cluster_file, "--slots", "1", "--memory", "128M")
    source = """
        @recell.task
        def allocate_memory():
            data = b"x" * (256 << 20)
            time.sleep(600)

        try:
            allocate_memory.submit().result()
        except Exception as error:
            print(error)
    """
    assert "Task allocate_memory exceeded the worker's memory limit" in read_output(
        client.start_script(source)
    )


def test_worker_limited_to_its_owner_runs_no_other_tasks(create_client):
    cluster, client = create_client(stores=1, workers=0)
    owner_file = cluster.issue_credential("bob")
    client.start_process(*RECELL_COMMAND, "node", owner_file, "--slots", "1", "--owner-only")
    client.open_gate()
    assert "no connected worker accepts tasks" in client.start_script().stderr.readline()
    client.environment["RECELL_CLUSTER"] = str(owner_file)
    read_output(client.start_script("wait_for_gate.submit(1).result()"))
    assert client.count_starts() == 1


@pytest.mark.parametrize(
    "call",
    [
        "recell.task(lambda unit: unit.get_scale()).submit(units.Unit())",
        "recell.task(lambda name: importlib.import_module(name).Unit().get_scale()).submit('units')",
        "recell.task(lambda: units.Unit().get_scale()).submit()",
    ],
)
def test_upgrade_under_a_running_worker_reruns_tasks_that_use_the_package(
    create_client, tmp_path_factory, call
):
    cluster, client = create_client(stores=1, workers=0)
    site = tmp_path_factory.mktemp("environment") / "site-packages"
    metadata = site / "units-0.dist-info"
    metadata.mkdir(parents=True)
    client.environment |= {"PYTHONPATH": str(site), "PYTHONDONTWRITEBYTECODE": "1"}
    client.start_process(*RECELL_COMMAND, "node", cluster.cluster_file, "--slots", "1")
    for version in (1, 2):
        (site / "units.py").write_text(f"class Unit:\n    def get_scale(self):\n        return {version}\n")
        (metadata / "METADATA").write_text(f"Name: units\nVersion: {version}\n")
        (metadata / "RECORD").write_text("units.py,,\n")
        metadata = metadata.rename(site / f"units-{version}.dist-info")
        assert read_output(client.start_script(f"import importlib, units\nprint({call}.result())")) == str(
            version
        )


def test_tasks_of_preempted_leases_run_once(create_client):
    _, client = create_client(stores=1, workers=1)
    client.open_gate()
    source = """
        @recell.task
        def sleep_briefly(index):
            wait_for_gate(index)
            time.sleep(0.02)
            return index

        refs = sleep_briefly.map(range(200))
        for index in (30, 70):
            refs[index].result()
            wait_for_gate.submit(index).result()
        print(refs.result() == list(range(200)))
    """
    assert read_output(client.start_script(source)) == "True"
    assert client.count_starts() == 202


def test_error_of_a_crashed_task_names_its_arguments(create_client):
    _, client = create_client(stores=1, workers=1)
    script = client.start_script(
        "import os; recell.task(lambda year, unit: os._exit(3)).map([1900 + 87], unit='K').result()"
    )
    assert "(1987, unit='K')" in script.communicate(timeout=120)[1]


def test_task_of_a_slow_worker_finishes_on_an_idle_worker(create_client, request):
    _, client = create_client(stores=1, workers=2)
    # Only the first attempt blocks, as on a worker that sends heartbeats but makes no progress.
    source = """
        @recell.task
        def block_first_attempt():
            if not os.path.getsize("signals/starts"):
                wait_for_gate(0)

        block_first_attempt.submit().result()
    """
    script = client.start_script(source)
    wait_until(lambda: client.count_starts() == 1)
    reason = "a task that waits by choice cannot be told from a long one"
    request.applymarker(pytest.mark.xfail(strict=False, raises=subprocess.TimeoutExpired, reason=reason))
    try:
        script.wait(timeout=5)
    finally:
        client.open_gate()
        read_output(script)
