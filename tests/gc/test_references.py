"""GC, export and `invalidate` follow every reference, and nothing commits a reference that is missing."""

import contextlib
import json
import os
import shutil
import subprocess
import sys

import pytest

from tests.fuzzing.campaign import create_project
from tests.support.bundles import run_json
from tests.support.cluster import run_cluster, wait_until

NESTED_TASKS = """import os, recell
@recell.task
def draw_sample(index):
    COUNT('draw')
    return os.urandom(1000)
@recell.task
def join_samples(count):
    COUNT('join')
    return b''.join(draw_sample.map(range(count)).result())
@recell.task
def count_bytes(threshold):
    COUNT('count')
    data = join_samples.submit(12).result()
    return data[:8].hex(), sum(value > threshold for value in data)"""
NESTED_CALL = "print(count_bytes.submit(threshold).result()[0])"
LOAD_SCRIPT = """
import sys, recell
state = recell.load_checkpoint(sys.argv[1])
values = dict(state)
print(sorted(values), values['holder'], values['model'])
print(values['array'].sum(), values['lazy'].sum().compute())
print(values['members'].result(), values['wrapper'].result()[0].result(), open(values['carried']).read())
"""


def build_cells(threshold, alias=""):
    """Return a notebook with every kind of record."""
    return [
        NESTED_TASKS,
        "import dask, dask.array, numpy, sensors\nholder = {'offsets': sensors.offsets}",
        "for offset in range(500):\n    sensors.extend(offset)",
        "dask.config.set(baseline=recell.put(os.urandom(2000)));",
        f"years = [1990, 1991]\n{alias}",
        "model = {'years': years, 'weight': os.urandom(8)}",
        "array = numpy.arange(400_000.0)\nmembers = draw_sample.map([20, 21])",
        "wrapper = recell.task(lambda: [recell.put(os.urandom(900))]).submit()",
        "with open('note.txt', 'w') as file:\n    file.write('note' * 500)\ndel file\nprint('text' * 500)",
        "carried = recell.File('note.txt')",
        "@recell.task\ndef write_part():\n    COUNT('write')\n"
        "    with open('part.bin', 'wb') as file:\n        file.write(os.urandom(3000))\n"
        "write_part.submit().result()",
        "def scale_block(block):\n    COUNT('scale')\n    return block * 2\n"
        "lazy = dask.array.from_array(array, chunks=200_000).map_blocks(scale_block, meta=array[:0].copy())",
        "print(lazy.sum().compute())",
        f"threshold = {threshold}",
        NESTED_CALL,
        "print(dask.config.get('baseline').result().hex(), (lazy > -threshold).sum().compute())",
    ]


@pytest.fixture(scope="module")
def clusters(tmp_path_factory):
    with (
        run_cluster(tmp_path_factory.mktemp("author"), "--stores", 2, "--workers", 1) as first,
        run_cluster(tmp_path_factory.mktemp("partner"), "--stores", 1, "--workers", 1) as second,
    ):
        yield [str(cluster.cluster_file) for cluster in (first, second)]


@pytest.fixture
def project(clusters, tmp_path):
    project = create_project(tmp_path)
    project.environment["RECELL_CLUSTER"] = clusters[0]
    return project


def collect_garbage(project):
    assert run_json(project, "gc", "--keep-unused", "0s")["open_sessions"] == 0
    project.run_command("fsck")


def test_every_kind_of_record_survives_gc_export_and_import(project, clusters, tmp_path):
    texts = project.run(build_cells(30)).texts
    values = project.run_python("-c", LOAD_SCRIPT, project.name).stdout
    files = {name: (project.directory / name).read_bytes() for name in ("note.txt", "part.bin")}

    def check_edit(threshold):
        collect_garbage(project)
        assert project.run_python("-c", LOAD_SCRIPT, project.name).stdout == values
        shutil.rmtree(project.directory)
        project.directory.mkdir()
        result = project.run(build_cells(threshold, alias="plot_years = years"))
        assert (result.texts, result.counts, result.executed) == (texts, {"count": 1}, [5, 14, 15, 16])
        assert {name: (project.directory / name).read_bytes() for name in files} == files

    check_edit(31)
    assert run_json(project, "export", f"{project.name}~1", tmp_path / "bundle")["warnings"] == []
    project.environment |= {"RECELL_CLUSTER": clusters[1], "RECELL_HOME": str(tmp_path / "home")}
    project.run_command("import", tmp_path / "bundle")
    check_edit(32)


@pytest.mark.parametrize("is_forced", [False, True])
def test_invalidation_discards_nested_tasks(project, is_forced):
    cells = [NESTED_TASKS, "threshold = 30", NESTED_CALL]
    counts = project.run(cells).counts
    if is_forced:
        document = json.loads(project.notebook_path.read_text())
        document["cells"][2]["source"] = "%%recell force\n" + document["cells"][2]["source"]
        project.notebook_path.write_text(json.dumps(document))
    else:
        project.run_command("invalidate", project.name, "--cell", 3)
    assert project.run().counts == counts == {"draw": 12, "join": 1, "count": 1}


def test_task_reruns_after_its_nested_task_is_invalidated(project):
    cells = [NESTED_TASKS, "threshold = 30", "print(draw_sample.submit(0).result()[:8].hex())", NESTED_CALL]
    first_texts = project.run(cells).texts
    project.run_command("invalidate", project.name, "--cell", 3)
    result = project.run()
    assert first_texts[3] != result.texts[3] == result.texts[2]
    assert result.counts == {"draw": 1, "join": 1, "count": 1}


@pytest.mark.parametrize("function_name", ["write_sample", "write_report"])
def test_other_users_of_an_invalidated_task_do_not_restore_its_old_file(project, function_name):
    cells = [
        "import os, pathlib, recell\n"
        "@recell.task\ndef write_sample(): pathlib.Path('sample.txt').write_text(os.urandom(8).hex())\n"
        "@recell.task\ndef write_report(): write_sample.submit().result()",
        "write_sample.submit().result()\nprint(pathlib.Path('sample.txt').read_text())",
        f"{function_name}.submit().result()",
        "print(pathlib.Path('sample.txt').read_text())",
    ]
    first_texts = project.run(cells).texts
    project.run_command("invalidate", project.name, "--cell", 2)
    texts = project.run().texts
    assert first_texts[1] != texts[1] == texts[3]
    assert project.run().texts == texts


def test_invalidation_discards_a_result_that_replaced_the_checkpoints(project):
    project.run([NESTED_TASKS, "threshold = 30", NESTED_CALL])
    colleague = project.copy_for_colleague()
    project.run_command("invalidate", project.name, "--cell", 3)
    assert colleague.run().counts["draw"] == 12
    project.run_command("invalidate", project.name, "--cell", 3)
    assert project.run().counts == {"draw": 12, "join": 1, "count": 1}


def test_loaded_checkpoint_outlives_its_notebook(project):
    project.run([NESTED_TASKS, "members = draw_sample.map(range(3))"])
    collect_garbage(project)
    script = f"""
import subprocess, sys, recell
state = recell.load_checkpoint({project.name!r})
for arguments in (['delete', {project.name!r}], ['gc', '--keep-unused', '0s']):
    subprocess.run([sys.executable, '-m', 'recell', *arguments], check=True, capture_output=True)
print(sum(map(len, state['members'].result())))
"""
    assert project.run_python("-c", script).stdout == "3000\n"


def test_run_restores_the_import_that_gc_removed_before_its_commit(project, clusters, tmp_path):
    project.environment["PYTHONSAFEPATH"] = "1"  # Otherwise a module search lists the absent input.
    path = project.write_file("input.txt", "author")
    cells = ["value = open('input.txt').read()", "print(value)"]
    project.run(cells)
    project.run_command("export", project.name, tmp_path / "bundle")
    path.unlink()
    project.notebook_path.unlink()
    project.environment["RECELL_CLUSTER"] = clusters[1]
    project.run_command("import", tmp_path / "bundle", "--name", "imported", "-o", project.directory)
    document = json.loads(project.notebook_path.read_text())
    source = (
        "import subprocess, sys\nfor arguments in (['delete', 'imported'], ['gc', '--keep-unused', '14d']):\n"
        "    subprocess.run([sys.executable, '-m', 'recell', *arguments], check=True)"
    )
    original_text = json.dumps(document)
    document["cells"].insert(0, document["cells"][0] | {"source": source})
    project.notebook_path.write_text(json.dumps(document))
    project.run()
    project.notebook_path.write_text(original_text)
    assert project.run().texts[-1] == "author\n"


# Either waits for its task, or ends its GC session while the task runs.
SUBMITTING_SCRIPT = """
import os, subprocess, sys, time, recell
from recell.client.session import get_session

@recell.task
def run_simulation(directory):
    with open(f'{directory}/executions', 'a') as file:
        file.write('started ')
    while not os.path.exists(f'{directory}/finished'):
        time.sleep(0.05)
    return os.urandom(3_000_000)

ref = run_simulation.submit(sys.argv[1])
print(flush=True)
if input() == 'wait':
    print(len(ref.result()))
else:
    get_session().release()
    print(flush=True)
    input()
"""


def test_running_task_outlives_the_session_that_started_it(create_cluster, tmp_path):
    cluster = create_cluster(stores=1, workers=1)
    environment = os.environ | {
        "RECELL_CLUSTER": str(cluster.cluster_file),
        "RECELL_IGNORE_PATHS": str(tmp_path),
    }

    def start_client():
        command = [sys.executable, "-c", SUBMITTING_SCRIPT, str(tmp_path)]
        process = stack.enter_context(
            subprocess.Popen(
                command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            )
        )
        stack.callback(process.kill)
        process.stdout.readline()
        return process

    with contextlib.ExitStack() as stack:
        first = start_client()
        wait_until((tmp_path / "executions").exists)
        cluster.run_recell("gc")
        second = start_client()
        print("release", file=first.stdin, flush=True)
        first.stdout.readline()
        cluster.run_recell("gc")
        (tmp_path / "finished").touch()
        assert second.communicate("wait\n", timeout=120)[0] == "3000000\n"
    assert (tmp_path / "executions").read_text() == "started "


def test_gc_keeps_refs_in_the_bytes_of_a_pickle(project):
    project.run(
        [
            "import os, pickle, recell\n"
            "def dump_ref(protocol):\n    return pickle.dumps(recell.put(os.urandom(2000)), protocol)",
            "single = dump_ref(5)",
            "several = [dump_ref(protocol) for protocol in range(6)]",
            "atoms = recell.task(dump_ref).map([2, 4])",
            "lists = recell.task(lambda protocol: [dump_ref(protocol)]).map([2, 4])",
        ]
    )
    collect_garbage(project)
    script = """import pickle, sys, recell
state = recell.load_checkpoint(sys.argv[1])
pickles = [state['single'], *state['several'], *state['atoms'].result(), *sum(state['lists'].result(), [])]
print([len(pickle.loads(item).result()) for item in pickles])"""
    assert project.run_python("-c", script, project.name).stdout == f"{[2000] * 11}\n"
    assert project.run().executed == []


def test_task_can_return_the_bytes_of_a_collected_ref(project):
    script = "import os, pickle, recell; print(pickle.dumps(recell.put(os.urandom(2000))).hex())"
    text = project.run_python("-c", script).stdout.strip()
    collect_garbage(project)
    source = f"import recell\nref = recell.task(lambda text: bytes.fromhex(text)).submit({text!r})"
    assert project.run([source, "print(ref.result().hex())"]).texts[-1].strip() == text
    assert project.run().executed == []


def test_bytes_of_a_collected_ref_can_be_committed(project):
    script = "import os, pickle, recell; print(pickle.dumps(recell.put(os.urandom(2000))).hex())"
    text = project.run_python("-c", script).stdout.strip()
    collect_garbage(project)
    assert (
        project.run([f"data = bytes.fromhex({text!r})", "print(len(data))"]).texts[-1]
        == f"{len(text) // 2}\n"
    )


def test_gc_keeps_a_ref_in_a_compressed_pickle_or_a_file(project):
    project.run(
        [
            "import os, pathlib, pickle, recell, zlib\n"
            "def dump_ref(): return zlib.compress(pickle.dumps(recell.put(os.urandom(2000))))",
            "data = dump_ref()",
            "returned = recell.task(dump_ref).submit().result()",
            "pathlib.Path('ref.bin').write_bytes(dump_ref());",
        ]
    )
    collect_garbage(project)
    script = """import pathlib, pickle, sys, recell, zlib
state = recell.load_checkpoint(sys.argv[1])
pickles = state['data'], state['returned'], pathlib.Path('ref.bin').read_bytes()
print(*(len(pickle.loads(zlib.decompress(item)).result()) for item in pickles))"""
    assert project.run_python("-c", script, project.name).stdout == "2000 2000 2000\n"
    assert project.run().executed == []


def test_gc_keeps_a_file_in_a_compressed_pickle_or_a_file(project):
    project.run(
        [
            "import os, pathlib, pickle, recell, tempfile, zlib\n"
            "def dump_file():\n"
            "    with tempfile.TemporaryDirectory() as directory:\n"
            "        pathlib.Path(directory, 'data').write_bytes(os.urandom(2000))\n"
            "        return zlib.compress(pickle.dumps(recell.File(f'{directory}/data')))",
            "data = dump_file()",
            "returned = recell.task(dump_file).submit().result()",
            "pathlib.Path('file.bin').write_bytes(dump_file());",
        ]
    )
    collect_garbage(project)
    script = """import os, pathlib, pickle, sys, recell, zlib
state = recell.load_checkpoint(sys.argv[1])
pickles = state['data'], state['returned'], pathlib.Path('file.bin').read_bytes()
print(*(os.path.getsize(pickle.loads(zlib.decompress(item))) for item in pickles))"""
    assert project.run_python("-c", script, project.name).stdout == "2000 2000 2000\n"
    assert project.run().executed == []


def test_ref_that_a_script_pickled_lasts_for_the_retention_and_then_names_gc(project):
    imports = "import os, pathlib, pickle, recell\npath = pathlib.Path('ref.bin')\n"
    reader = imports + (
        "try: print(len(pickle.loads(path.read_bytes()).result()))\n"
        "except recell.RecellError as error: print(error)"
    )
    project.run_python("-c", imports + "path.write_bytes(pickle.dumps(recell.put(os.urandom(2000))))")
    project.run_command("gc")
    assert project.run_python("-c", reader).stdout == "2000\n"
    collect_garbage(project)
    assert "`recell gc` deletes" in project.run_python("-c", reader).stdout


def test_export_has_the_value_of_a_hidden_ref_unless_its_variable_is_excluded(project, tmp_path):
    project.run(
        [
            "import os, pickle, recell, zlib",
            "data = zlib.compress(pickle.dumps(recell.put(os.urandom(10**6))))",
        ]
    )
    sizes = []
    for name, options in [("whole", []), ("partial", ["--exclude-variable", "data"])]:
        project.run_command("export", project.name, tmp_path / name, *options)
        sizes.append(sum(path.stat().st_size for path in (tmp_path / name).rglob("*") if path.is_file()))
    assert sizes[0] > 10**6 > sizes[1]


def test_put_value_that_only_recell_serializes_is_no_task(project):
    source = (
        "import os, recell\nrefs = [recell.put(os.urandom(2000))]\nrecell.task(len).submit(refs).result()"
    )
    project.run([source + "\nimport copy\ncopies = copy.deepcopy(refs)"])
    assert run_json(project, "export", project.name, project.root / "bundle", "--dry-run")["task_count"] == 1
