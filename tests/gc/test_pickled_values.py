"""Work keeps each stored value that it pickles, whatever the value's origin, for GC and in thin bundles."""

import pytest

from tests.support.cluster import run_cluster
from tests.support.notebooks import Project

SIZE = 2000
DEFINITIONS = f"""import os, pathlib, pickle, recell, tempfile, zlib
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
    recell.task(save_values).submit(name, [values[2]] * len(values)).result()"""
READER = """import os, pathlib, pickle, sys, zlib
for name in sys.argv[1:]:
    values = pickle.loads(zlib.decompress(pathlib.Path(name).read_bytes()))
    print({len(item.result()) if hasattr(item, 'result') else os.path.getsize(item) for item in values})"""
WRITERS = ["save_values", "save_global", "save_argument"]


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
    project.run_command("gc", "--keep-unused", "0s")
    project.run(
        [f"import pickle, zlib\ndata = zlib.compress(pickle.dumps(pickle.loads(bytes.fromhex({text!r}))))"]
    )
    assert "whose value the store lacks" in project.run().get_reason(1)
    project.run_command("fsck")


@pytest.mark.parametrize(
    ("arguments", "expected_executed"), [("lambda: dump_value(ref)", [2]), ("dump_value, ref", [])]
)
def test_forked_process_pickles_only_received_values_in_a_reusable_cell(
    project, arguments, expected_executed
):
    definitions = f"""import os, pickle, recell
ref = recell.put(os.urandom({SIZE}))
def dump_value(value):
    pickle.dumps(value)
def call_in_fork(function, *arguments):
    data = pickle.dumps(arguments)
    if not (process_id := os.fork()):
        function(*pickle.loads(data))
        os._exit(0)
    os.waitpid(process_id, 0)"""
    project.run([definitions, f"call_in_fork({arguments})"])
    assert project.run().executed == expected_executed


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
