"""Work keeps each stored value that it pickles, whatever the value's origin, for GC and in thin bundles."""

import pytest

from tests.support.bundles import run_json
from tests.support.cluster import run_cluster, wait_until
from tests.support.notebooks import Project

SIZE = 2000
DEFINITIONS = f"""import multiprocessing, os, pathlib, pickle, recell, tempfile, zlib
@recell.task
def draw_bytes(seed):
    return os.urandom({SIZE})
def create_values(seed):
    with tempfile.TemporaryDirectory() as directory:
        pathlib.Path(directory, 'data').write_bytes(os.urandom({SIZE}))
        file = recell.task(lambda file: file).submit(recell.File(f'{{directory}}/data')).result()
    nested = recell.task(lambda seed: [recell.put(os.urandom({SIZE}))]).submit(seed).result()[0]
    saved = recell.load_checkpoint(SOURCE)['values'][seed]
    return [recell.put(os.urandom({SIZE})), draw_bytes.submit(seed), file, nested, saved]
def save_values(name, values):
    pathlib.Path(name).write_bytes(zlib.compress(pickle.dumps(values)))
def save_global(name, values):
    recell.task(lambda: save_values(name, values)).submit().result()
def save_argument(name, values):
    recell.task(save_values).submit(name, [values[2]] * len(values)).result()
def save_in_fork(name, values):
    values[1].result()
    process = multiprocessing.get_context('fork').Process(target=save_values, args=(name, values))
    process.start()
    process.join()
def save_in_fork_of_task(name, values):
    recell.task(lambda: save_in_fork(name, values)).submit().result()"""
READER = """import os, pathlib, pickle, sys, zlib
for name in sys.argv[1:]:
    values = pickle.loads(zlib.decompress(pathlib.Path(name).read_bytes()))
    print({len(item.result()) if hasattr(item, 'result') else os.path.getsize(item) for item in values})"""
WRITERS = ["save_values", "save_global", "save_argument", "save_in_fork", "save_in_fork_of_task"]


@pytest.fixture(scope="module")
def cluster_files(tmp_path_factory):
    with (
        run_cluster(tmp_path_factory.mktemp("author"), "--stores", 1, "--workers", 1) as author,
        run_cluster(tmp_path_factory.mktemp("partner"), "--stores", 1, "--workers", 0) as partner,
    ):
        yield str(author.cluster_file), str(partner.cluster_file)


@pytest.fixture
def project(cluster_files, tmp_path):
    project = Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = cluster_files[0]
    return project


def test_pickled_values_outlive_their_origins(project, cluster_files, tmp_path):
    source_name = f"{project.name}-source"
    source = f"import os, recell\nvalues = [recell.put(os.urandom({SIZE})) for _ in range({len(WRITERS)})]"
    project.run([source], "--name", source_name)
    cells = [f"{name}({name!r}, create_values({index}))" for index, name in enumerate(WRITERS)]
    project.run([DEFINITIONS.replace("SOURCE", repr(source_name)), *cells])
    project.run_command("delete", source_name)
    project.run_command("gc", "--keep-unused", "0s")
    expected = f"{{{SIZE}}}\n" * len(WRITERS)
    assert project.run_python("-c", READER, *WRITERS).stdout == expected
    project.run_command("fsck")

    project.run_command("export", project.name, tmp_path / "bundle", "--thin")
    project.environment |= {"RECELL_CLUSTER": cluster_files[1], "RECELL_HOME": str(tmp_path / "home")}
    project.run_command("import", tmp_path / "bundle", "-o", tmp_path / "imported")
    project.run_command("gc", "--keep-unused", "0s")
    assert project.run_python("-c", READER, *WRITERS).stdout == expected


def test_invalidating_a_cell_spares_another_that_pickled_the_same_value(project):
    cells = [
        f"import os, pickle, recell, zlib\nref = recell.put(os.urandom({SIZE}))",
        "first = zlib.compress(pickle.dumps(ref))",
        "second = zlib.compress(pickle.dumps(ref), 1)",
    ]
    project.run(cells)
    project.run_command("invalidate", project.name, "--cell", 3)
    assert project.run().executed == [3]


def test_cell_that_pickles_a_collected_value_is_not_reused(project):
    script = f"import os, pickle, recell; print(pickle.dumps(recell.put(os.urandom({SIZE}))).hex())"
    text = project.run_python("-c", script).stdout.strip()
    # A session that an earlier test's fork left open protects every later value until it expires.
    wait_until(lambda: run_json(project, "gc", "--keep-unused", "0s")["open_sessions"] == 0, timeout=300)
    project.run(
        [f"import pickle, zlib\ndata = zlib.compress(pickle.dumps(pickle.loads(bytes.fromhex({text!r}))))"]
    )
    assert "whose value the store lacks" in project.run().get_reason(1)
    project.run_command("fsck")


def test_thin_bundle_omits_the_results_that_were_only_copied_hashed_or_sent(project, tmp_path):
    source = """import copy, dask.base, multiprocessing, os, pathlib, recell
def pass_values():
    pathlib.Path('data').write_bytes(bytes(1000))
    refs = recell.task(lambda seed: os.urandom(10**6)).map(range(2))
    values = [refs, refs[0], recell.task(lambda file: file).submit(recell.File('data')).result()]
    dask.base.tokenize(copy.deepcopy(values), copy.copy(values[2]))
    with multiprocessing.get_context('fork').Pool(1) as pool:
        pool.apply(copy.deepcopy, [values])
pass_values()"""
    project.run([source])
    assert project.run().executed == []
    project.run_command("export", project.name, tmp_path / "bundle", "--thin")
    assert sum(path.stat().st_size for path in (tmp_path / "bundle").rglob("*")) < 10**6


def test_task_that_pickles_a_ref_starts_no_session(project):
    script = f"""import os, pickle, recell, sys
refs = [recell.put(os.urandom({SIZE}))]
def hash_refs():
    pickle.dumps(refs)
    return sys.modules['recell.client.result_source'].current.source is None
print(recell.task(hash_refs).submit().result())"""
    assert project.run_python("-c", script).stdout == "True\n"


def test_submitting_an_unpickled_ref_protects_its_value(project):
    script = f"""import os, pickle, recell, subprocess, sys
def run_python(*arguments):
    return subprocess.run([sys.executable, *arguments], check=True, capture_output=True).stdout
data = run_python('-c', '''import os, pickle, recell, sys
ref = recell.put(os.urandom({SIZE}))
recell.task(len).submit(ref).result()
sys.stdout.buffer.write(pickle.dumps(ref))''')
run_python('-m', 'recell', 'gc')
ref = pickle.loads(data)
recell.task(len).map([ref]).wait()
run_python('-m', 'recell', 'gc', '--keep-unused', '0s')
print(len(ref.result()))"""
    assert project.run_python("-c", script).stdout == f"{SIZE}\n"
