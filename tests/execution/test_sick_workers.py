"""Real workers that lack a mount, hang on it or get no CPU time, beside healthy ones."""

import errno
import html
import json
import os
import socket
import subprocess
import sys
import textwrap
import threading

import pytest

from tests.support.cluster import run_cluster, wait_until
from tests.support.network_file_system import can_mount, mount_network_file_system
from tests.support.sick_workers import (
    can_create_private_mounts,
    create_hanging_copy,
    restart_with_mount,
    throttle_tasks,
)

pytestmark = pytest.mark.skipif(not can_create_private_mounts(), reason="needs a user namespace")

SICK_WORKER = "worker-2"
TASK_COUNT = 12
EXPECTED = list(range(TASK_COUNT))
# The sleep leaves tasks for the sick worker. `logs` is not tracked.
PRELUDE = f"""
import glob, json, os, socket, time
import recell

def read_input(index):
    time.sleep(0.1)
    with open(f"../inputs/{{index}}") as file:
        return int(file.read())

def log_execution():
    with open("../logs/executions", "a") as file:
        file.write("x")

def print_outcomes(task, count={TASK_COUNT}):
    def get_outcome(ref):
        try:
            return ref.result()
        except Exception as error:
            return " ".join([repr(error), *getattr(error, "__notes__", ())])
    print(json.dumps([get_outcome(ref) for ref in task.map(range(count))]))

SALT = os.getcwd()
"""


class Site:
    """Each test has a project directory of its own, and a new process of the sick worker."""

    def __init__(self, cluster, root):
        self.cluster, self.root = cluster, root
        for name in ("inputs", "empty", "logs", "project"):
            (root / name).mkdir()
        for index in EXPECTED:
            (root / "inputs" / str(index)).write_text(str(index))
        create_hanging_copy(root / "inputs", root / "hanging")

    def mount_on_sick_worker(self, source, target="inputs"):
        restart_with_mount(self.cluster, SICK_WORKER, self.root / source, self.root / target)
        wait_until(lambda: self.get_sick_status()["state"] == "up")
        wait_until(lambda: self.get_queue_metric("worker_slots") == 3)

    def start_script(self, source):
        path = self.root / "project" / "script.py"
        path.write_text(PRELUDE + textwrap.dedent(source))
        variables = {
            "RECELL_CLUSTER": str(self.cluster.cluster_file),
            "RECELL_IGNORE_PATHS": f"{self.root}/logs",
        }
        options = {"cwd": path.parent, "env": os.environ | variables, "stdout": subprocess.PIPE}
        return subprocess.Popen([sys.executable, path], **options)

    def run_script(self, source):
        with self.start_script(source) as script:
            try:
                return json.loads(script.communicate(timeout=60)[0])
            finally:
                script.kill()

    def get_sick_status(self):
        return self.cluster.get_statuses()[SICK_WORKER]

    def get_queue_metric(self, name):
        return self.cluster.get_statuses()["store-0"]["metrics"].get(f"queue_{name}", 0)

    def wait_for_quarantine(self):
        """Return its reason."""
        return wait_until(
            lambda: (item := self.get_sick_status())["state"] == "quarantined" and item["reason"]
        )


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--stores", 1, "--workers", 3) as cluster:
        yield cluster


@pytest.fixture
def site(shared_cluster, tmp_path):
    return Site(shared_cluster, tmp_path)


def define_task(body, options=""):
    lines = ["def process(index):", "    SALT", textwrap.indent(textwrap.dedent(body), "    ")]
    return "\n".join([f"@recell.task({options})", *lines, "print_outcomes(process)"])


CAUGHT_ERROR = "try:\n    return read_input(index)\nexcept FileNotFoundError:\n    return None"


@pytest.mark.parametrize(
    "source",
    [
        define_task("return read_input(index)"),
        define_task(CAUGHT_ERROR),
        define_task(CAUGHT_ERROR, "cache=False"),
        define_task("time.sleep(0.1); return index if glob.glob('../inputs/*') else None", "cache=False"),
        define_task("return recell.task(lambda: (SALT, read_input(index))).submit().result()[1]"),
    ],
    ids=["raised", "caught", "caught-volatile", "empty-listing", "nested"],
)
def test_missing_mount_fails_no_task_and_quarantines_its_worker(site, source):
    site.mount_on_sick_worker("empty")
    assert site.run_script(source) == EXPECTED
    assert f"did not find {site.root}/inputs/" in site.wait_for_quarantine()


def test_status_metrics_and_dashboard_show_the_reason_for_a_quarantine(site):
    site.mount_on_sick_worker("empty")
    assert site.run_script(define_task("return read_input(index)")) == EXPECTED
    reason, cluster = site.wait_for_quarantine(), site.cluster
    assert f"{SICK_WORKER}: {reason}" in cluster.run_recell("cluster", "status").stdout
    labels = f'node="{SICK_WORKER}",reason="{reason}",roles="worker",state="quarantined"'
    assert f"recell_node_degraded{{{labels}}} 1" in cluster.run_recell("cluster", "metrics").stdout
    page = html.unescape(cluster.fetch_dashboard())
    assert '<td class="quarantined">' in page and f"{SICK_WORKER}: {reason}" in page


def test_volatile_task_is_repeated_if_its_listing_lacks_some_entries(site):
    (site.root / "empty" / "0").write_text("0")
    site.mount_on_sick_worker("empty")
    source = define_task("time.sleep(0.1); return len(os.listdir('../inputs'))", "cache=False")
    assert site.run_script(source) == [TASK_COUNT] * TASK_COUNT


def test_fallback_for_an_ignored_file_stands_only_if_other_workers_lack_it_too(site):
    (site.root / "logs" / "offset").write_text("1")
    site.mount_on_sick_worker("empty", target="logs")
    source = define_task("time.sleep(0.1); return os.path.exists('../logs/offset')")
    assert site.run_script(source) == [True] * TASK_COUNT
    source = define_task("return os.path.exists('../logs/absent') or os.getpid()")
    assert site.run_script(source) == site.run_script(source)


# Address 0 of a process is unmapped, so reading /proc/self/mem raises EIO.
CAUGHT_DEVICE_ERROR = """
time.sleep(0.1)
try:
    return int(open("../logs/offset").read()) + index
except OSError:
    return None
"""


def test_task_that_catches_a_device_error_is_repeated_on_another_worker(site):
    (site.root / "logs" / "offset").write_text("0")
    (site.root / "empty" / "offset").symlink_to("/proc/self/mem")
    site.mount_on_sick_worker("empty", target="logs")
    assert site.run_script(define_task(CAUGHT_DEVICE_ERROR)) == EXPECTED


def test_fallback_for_a_device_error_of_every_worker_stands_and_is_not_saved(site):
    (site.root / "logs" / "offset").symlink_to("/proc/self/mem")
    source = define_task(CAUGHT_DEVICE_ERROR, "version='every worker'")
    assert site.run_script(source) == [None] * TASK_COUNT
    (site.root / "logs" / "offset").unlink()
    (site.root / "logs" / "offset").write_text("0")
    assert site.run_script(source) == EXPECTED


def test_unknown_error_code_of_s3_is_no_device_error(site):
    pytest.importorskip("s3fs")
    source = define_task(
        "import botocore.exceptions, s3fs.errors\n"
        "error = botocore.exceptions.ClientError({'Error': {'Code': 'Unknown'}}, 'GetObject')\n"
        "return [s3fs.errors.translate_boto_error(error).errno, time.perf_counter()]"
    )
    results = site.run_script(source)
    assert results[0][0] == errno.EIO and site.run_script(source) == results


def test_missing_working_directory_moves_tasks_to_other_workers(site):
    (site.root / "project" / "data").write_text("0")
    site.mount_on_sick_worker("empty", target=".")
    assert (
        site.run_script(define_task("time.sleep(0.1); return index + int(open('data').read())")) == EXPECTED
    )
    assert "did not find" in site.wait_for_quarantine()


def test_missing_file_in_an_untracked_directory_is_confirmed_on_another_worker(site):
    (site.root / "logs" / "offset").write_text("0")
    site.mount_on_sick_worker("empty", target="logs")
    source = define_task(
        "offset = int(open('../logs/offset').read()); time.sleep(0.1); return index + offset"
    )
    assert site.run_script(source) == EXPECTED
    assert "FileNotFoundError" in site.wait_for_quarantine()


def test_fallback_of_a_task_that_cannot_repeat_becomes_an_error(site):
    site.mount_on_sick_worker("empty")
    outcomes = site.run_script(define_task("open(f'{index}.log', 'a').write('x')\n" + CAUGHT_ERROR))
    errors = [outcome for index, outcome in enumerate(outcomes) if outcome != index]
    assert errors and all(f"on worker {SICK_WORKER}" in error and "not repeated" in error for error in errors)
    assert {path.read_text() for path in site.root.glob("project/*.log")} == {"x"}


APPEND = "time.sleep(0.1); open('../inputs/log', 'a').write(f'{index} '); return index"


def test_every_append_to_a_shared_file_is_kept_or_fails(site):
    """Only the first task on the sick worker creates the file, and the other workers keep changing theirs."""
    (site.root / "inputs" / "log").touch()
    site.mount_on_sick_worker("empty")
    outcomes = site.run_script(define_task(APPEND))
    kept = sorted(map(int, (site.root / "inputs" / "log").read_text().split()))
    errors = [outcome for index, outcome in enumerate(outcomes) if index not in kept]
    assert errors and all(f"inputs/log on worker {SICK_WORKER}," in str(error) for error in errors)
    assert [outcomes[index] for index in kept] == kept


@pytest.mark.parametrize("mount_target", ["inputs", "empty"], ids=["other-mount-point", "same-mount-point"])
def test_tasks_that_create_one_file_on_healthy_workers_run_once(site, mount_target):
    site.mount_on_sick_worker(mount_target, target=mount_target)
    assert site.run_script(define_task(APPEND)) == EXPECTED
    assert sorted(map(int, (site.root / "inputs" / "log").read_text().split())) == EXPECTED


@pytest.mark.parametrize(
    "statement",
    ["1 / 0", "open('../inputs/absent')", "open('../inputs')", "import h5py; h5py.File('../inputs/absent')"],
)
def test_bug_in_a_task_runs_once_and_names_its_worker(site, statement):
    site.mount_on_sick_worker("inputs")
    fault_count = site.get_queue_metric("worker_faults_total")
    outcomes = site.run_script(define_task(f"log_execution(); {statement}"))
    assert all("Error" in outcome and "On worker worker-" in outcome for outcome in outcomes)
    assert (site.root / "logs" / "executions").read_text() == "x" * TASK_COUNT
    assert site.get_queue_metric("worker_faults_total") == fault_count


@pytest.mark.parametrize("options", ["", "cache=False"])
def test_task_on_a_hung_mount_finishes_elsewhere_and_frees_its_slot(site, options):
    site.mount_on_sick_worker("hanging")
    assert site.run_script(define_task("return read_input(index)", options)) == EXPECTED
    assert "blocked in a file operation" in site.wait_for_quarantine()
    wait_until(lambda: not site.get_sick_status()["metrics"]["worker_busy_slots"])


@pytest.mark.skipif(not can_mount(), reason="needs root and /dev/fuse")
@pytest.mark.parametrize("hanging_step", ["open", "hashing"])
def test_network_mount_that_hangs_holds_neither_a_map_nor_its_worker(site, hanging_step):
    """The tracer's supervisor hangs in the open, and the worker itself when it hashes the input."""
    source = define_task("value = read_input(0); log_execution(); time.sleep(1); return value + index")
    with mount_network_file_system(site.root / "inputs", site.root / "network") as mount:
        site.mount_on_sick_worker("network")
        if hanging_step == "open":
            with mount.pause_requests("0"):
                assert site.run_script(source) == EXPECTED
                assert "blocked in a file operation" in site.wait_for_quarantine()
                site.cluster.kill_nodes("worker-0", "worker-1")
                try:
                    assert site.run_script(define_task("open(__file__).close(); return index")) == EXPECTED
                finally:
                    site.cluster.start_nodes("worker-0", "worker-1")
            return
        with site.start_script(source) as script:
            try:
                log = site.root / "logs" / "executions"
                wait_until(lambda: log.exists() and log.stat().st_size >= 3 and mount.was_requested("0"))
                with mount.pause_requests("0"):
                    assert json.loads(script.communicate(timeout=60)[0]) == EXPECTED
                    assert "blocked in a file operation" in site.wait_for_quarantine()
            finally:
                script.kill()


def test_task_without_cpu_time_finishes_elsewhere_and_appends_once(site):
    site.mount_on_sick_worker("inputs")
    with throttle_tasks(site.cluster, SICK_WORKER, 0):
        source = define_task("value = read_input(index); open('log', 'a').write('x'); return value")
        assert site.run_script(source) == EXPECTED
        assert "almost no CPU time" in site.wait_for_quarantine()
    assert (site.root / "project" / "log").read_text() == "x" * TASK_COUNT


@pytest.mark.parametrize(
    "effect", ["open('log', 'a').write('x')", "socket.create_connection(ADDRESS).close()"]
)
def test_stalled_task_that_has_had_an_effect_gets_no_second_attempt(site, effect):
    site.mount_on_sick_worker("inputs")
    attempt_count = site.get_queue_metric("second_attempts_total")
    with socket.create_server(("127.0.0.1", 0)) as server:
        source = f"""
            ADDRESS = {server.getsockname()}

            @recell.task
            def read_fifo(index):
                log_execution()
                {effect}
                return open("../hanging/0").read()

            print_outcomes(read_fifo, 1)
        """

        def write_fifo():
            wait_until((site.root / "logs" / "executions").exists)
            threading.Event().wait(3)  # Twice the time after which a second attempt would start.
            (site.root / "hanging" / "0").write_text("late")

        threading.Thread(target=write_fifo, daemon=True).start()
        assert site.run_script(source) == ["late"]
    assert site.get_queue_metric("second_attempts_total") == attempt_count


def test_hung_task_loses_its_slot_after_its_client_was_killed(site):
    site.mount_on_sick_worker("inputs")
    source = "print_outcomes(recell.task(lambda index: (log_execution(), open(f'../hanging/{index}'))), 3)"
    with site.start_script(source) as script:
        log = site.root / "logs" / "executions"
        wait_until(lambda: log.exists() and len(log.read_text()) >= 3, background=script)
        script.kill()
    wait_until(lambda: not site.get_queue_metric("claimed_tasks"))
    assert site.run_script(define_task("return read_input(index)")) == EXPECTED
