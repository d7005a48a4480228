"""Exports and imports that are killed, paused or raced by garbage collection."""

import asyncio
import contextlib
import itertools
import json
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from recell.cluster.catalog_tables import SESSIONS
from recell.cluster.coordinator_factory import open_coordinator
from tests.support.bundles import create_author, create_partner, list_names, run_json
from tests.support.cluster import read_live_files, wait_until

RESULT_COUNT = 24
CELLS = [
    "import random, recell, zlib\n@recell.task\ndef generate(seed):\n"
    "    COUNT('generate')\n    return random.Random(seed).randbytes(2**21)",
    f"salt = open('data/1.bin', 'rb').read(8).hex()\nseeds = [salt + str(i) for i in range({RESULT_COUNT})]",
    "checksums = recell.task(zlib.crc32).map(generate.map(seeds)).result()",
]
DUPLICATE_CELL = "copies = recell.task(lambda seed, n: generate(seed)).map(seeds[:8], n=n)"
# Runs the command line with small packs. It stops itself after the first data pack.
STOPPING_COMMAND = """
import os, signal
from recell.bundle import distribution, ingestion, writer
from recell.cli.main import main

signals = [signal.SIGSTOP]

def distribute_requests(store, method, requests, run_locally, on_finish, *options, **keywords):
    def finish_pack(*arguments):
        on_finish(*arguments)
        if signals and len(requests) > 1:
            os.kill(os.getpid(), signals.pop())
    arguments = (store, method, requests, run_locally, finish_pack, *options)
    return distribution.distribute_requests(*arguments, **keywords)

writer.distribute_requests = ingestion.distribute_requests = distribute_requests
writer.PACK_SIZE = 2**21
main()
"""
# With the default concurrency, store nodes can finish every pack of an export while its client is stopped.
PARTIAL_EXPORT_COMMAND = STOPPING_COMMAND.replace("(*arguments, **keywords)", "(*arguments, concurrency=2)")
# Runs the command line. It stops itself before the first call of each method.
STEPPING_COMMAND = """
import signal
from recell.cli.main import main
from recell.rpc.connection import Connection

original_call, method_names = Connection.call, set()

def call(connection, method, *arguments, **options):
    if method.name not in method_names:
        method_names.add(method.name)
        signal.raise_signal(signal.SIGSTOP)
    return original_call(connection, method, *arguments, **options)

Connection.call = call
main()
"""


@contextlib.contextmanager
def start_stopped(project, *arguments, script=STOPPING_COMMAND):
    """Yield a `recell` process that is stopped in the middle of its transfer. It is killed on exit."""
    command = [sys.executable, "-c", script, *map(str, arguments), "--json"]
    environment = os.environ | project.environment | {"PYTHONFAULTHANDLER": "1"}
    # The kernel sends SIGHUP to a process group that becomes orphaned while a member is stopped.
    with subprocess.Popen(
        command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, process_group=0
    ) as process:
        try:
            assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1])
            yield process
        finally:
            process.kill()


def finish_stopped(process):
    process.send_signal(signal.SIGCONT)
    output, error_output = process.communicate(timeout=300)
    assert process.returncode == 0, error_output
    return json.loads(output)


def check_results_arrive(partner, bundle_path):
    partner.run_command("import", bundle_path, "--name", partner.name)
    result = partner.run(
        [*CELLS, "print([zlib.crc32(item) for item in generate.map(seeds).result()] == checksums)"]
    )
    assert (result.texts[-1], result.counts) == ("True\n", {})


def test_killed_export_and_import_resume(author, partner, bundle_path):
    author.run(CELLS)
    with start_stopped(author, "export", author.name, bundle_path, script=PARTIAL_EXPORT_COMMAND):
        pass
    assert "incomplete" in partner.run_command("import", bundle_path, exit_code=2).stderr
    assert str(bundle_path) in author.run_command("export", "--list").stdout
    author.run_command("delete", author.name)
    with start_stopped(author, "export", author.name, bundle_path) as process:
        report = finish_stopped(process)
    assert 0 < report["reused_bytes"] < report["bytes"]
    assert str(bundle_path) not in author.run_command("export", "--list").stdout

    with start_stopped(partner, "import", bundle_path):
        pass
    assert author.name not in list_names(partner)
    assert 0 < run_json(partner, "import", bundle_path)["added_bytes"] < report["bytes"]
    check_results_arrive(partner, bundle_path)


def test_resumed_export_has_the_file_that_a_deleted_earlier_run_wrote(tmp_path, create_cluster, bundle_path):
    author = create_author(tmp_path, create_cluster(stores=2, workers=1))
    cells = [
        "import os, pathlib\nif not os.path.exists('ensemble.bin'):\n"
        "    pathlib.Path('ensemble.bin').write_bytes(os.urandom(2**24))",
        "print(pathlib.Path('ensemble.bin').read_bytes()[:8])",
    ]
    author.run(cells)
    author.run(cells)
    with start_stopped(author, "export", author.name, bundle_path, script=PARTIAL_EXPORT_COMMAND):
        pass
    author.run_command("delete", author.name)
    author.run_command("gc", "--keep-unused", "0s")
    assert run_json(author, "export", author.name, bundle_path)["bytes"] > 2**24


def test_import_restarts_after_gc_reclaims_its_expired_session(author, create_cluster, bundle_path):
    partner = create_partner(author, create_cluster(stores=2, workers=1))
    author.run(CELLS)
    author.run_command("export", author.name, bundle_path)
    with start_stopped(partner, "import", bundle_path) as process:
        while not run_json(partner, "gc", "--keep-unused", "0s")["reclaimed_bytes"]:
            time.sleep(5)
        finish_stopped(process)
    partner.run_command("fsck")
    assert run_json(partner, "import", bundle_path)["added_bytes"] == 0


def expire_sessions(cluster):
    async def remove_records():
        config = cluster.config
        with contextlib.closing(open_coordinator(config.coordinator, config.cluster_id)) as coordinator:
            records = SESSIONS.get_records(await coordinator.read(SESSIONS.prefix))
            await coordinator.transact({}, dict.fromkeys(records))

    asyncio.run(remove_records())


def test_import_survives_expiry_and_gc_at_each_step(tmp_path, create_cluster, bundle_path):
    cluster = create_cluster(stores=2, workers=1)
    author = create_author(tmp_path, cluster)
    author.run(["import recell\nrefs = recell.task(lambda text: print(text * 999) or text * 999).map('abc')"])
    author.run_command("export", author.name, bundle_path)
    author.run_command("delete", author.name)
    with start_stopped(author, "import", bundle_path, script=STEPPING_COMMAND) as process:
        state = os.CLD_STOPPED
        while state == os.CLD_STOPPED:
            expire_sessions(cluster)
            author.run_command("gc", "--keep-unused", "0s")
            process.send_signal(signal.SIGCONT)
            state = os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT).si_code
        finish_stopped(process)
    author.run_command("fsck")
    assert author.run().executed == []


def test_aborted_export_releases_its_content(tmp_path, create_cluster, bundle_path):
    author = create_author(tmp_path, create_cluster(stores=2, workers=1))
    author.run(CELLS)
    with start_stopped(author, "export", author.name, bundle_path):
        author.run_command("delete", author.name)
    assert run_json(author, "gc", "--keep-unused", "0s")["live_bytes"] > RESULT_COUNT * 2**21
    (export,) = run_json(author, "export", "--list")["exports"]
    author.run_command("export", "--abort", export["id"])
    assert run_json(author, "gc", "--keep-unused", "0s")["live_bytes"] < 2**21


def test_export_survives_deletion_gc_duplicates_and_node_kills(
    tmp_path, create_cluster, partner, bundle_path
):
    cluster = create_cluster()
    author = create_author(tmp_path, cluster)
    author.run(CELLS)
    colleague = author.copy_for_colleague()
    is_finished = threading.Event()

    def collect_garbage():
        while not is_finished.is_set():
            # A cycle aborts while a partition is degraded.
            author.run_command("gc", "--keep-unused", "0s", exit_code=None)

    def commit_duplicates():
        for index in itertools.count():
            colleague.run([*CELLS[:2], f"n = {index}", DUPLICATE_CELL])
            if is_finished.is_set():
                return
            colleague.run_command("delete", colleague.name)

    with start_stopped(author, "export", author.name, bundle_path) as process, ThreadPoolExecutor() as pool:
        author.run_command("delete", author.name)
        for _ in range(2):
            author.run_command("gc", "--keep-unused", "0s")
        loops = [pool.submit(collect_garbage), pool.submit(commit_duplicates)]
        try:
            # The stopped exporter loses every connection, as it would after any timeout.
            for node_id in ("store-0", "store-1", "store-2"):
                cluster.kill_nodes(node_id)
                cluster.start()
            process.send_signal(signal.SIGCONT)
            cluster.kill_nodes("store-0")
            cluster.start()
            finish_stopped(process)
        finally:
            is_finished.set()
        for loop in loops:
            loop.result()

    check_results_arrive(partner, bundle_path)
    wait_until(lambda: author.run_command("fsck", exit_code=None).returncode == 0)
    live_size = run_json(author, "gc", "--keep-unused", "0s")["live_bytes"]
    author.run_command("fsck")
    assert live_size < 9 * 2**21
    pack_size = sum(
        read_live_files(cluster.path / "data", lambda path: path.stat().st_blocks * 512, "*.pack")
    )
    assert 0 < pack_size <= 1.2 * 2 * live_size
