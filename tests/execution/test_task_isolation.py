"""No task sees what an earlier task left in its process, and a task's death costs only that task."""

import importlib.metadata
import textwrap
import zipfile

import pytest

from recell.execution.worker.process_pool import MAX_FORK_SERVERS
from tests.support.notebooks import Project


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


def run_script(project, source):
    path = project.write_file("script.py", "import os, sys, time\nimport recell\n" + textwrap.dedent(source))
    return project.run_python(path).stdout.strip()


@pytest.mark.parametrize(
    ("read_state", "change_state"),
    [
        ("os.environ.get('LEAKED')", "os.environ['LEAKED'] = '1'"),
        ("len(sys.path)", "sys.path.append('/leaked')"),
        ("os.getcwd() == '/'", "os.chdir('/')"),
        ("os.umask(0o027) == 0o027", "os.umask(0o027)"),
        ("numpy.geterr()['divide']", "numpy.seterr(divide='raise')"),
        ("hasattr(numpy, 'leaked')", "numpy.leaked = 1"),
        ("decimal.getcontext().prec", "decimal.getcontext().prec = 3"),
        ("logging.getLogger('task').disabled", "logging.getLogger('task').disabled = True"),
        ("os.popen('echo $LEAKED').read()", "os.putenv('LEAKED', '1')"),
        ("int(signal.getsignal(signal.SIGUSR2))", "signal.signal(signal.SIGUSR2, signal.SIG_IGN)"),
        ("sqlite3.adapt(1.25, sqlite3.PrepareProtocol, 0)", "sqlite3.register_adapter(float, round)"),
        ("slice in copyreg.dispatch_table", "copyreg.pickle(slice, repr)"),
        ("decimal.DefaultContext.prec", "decimal.DefaultContext.prec = 3"),
        ("json.dumps([1])", "json.dumps.__kwdefaults__['indent'] = 1"),
        ("numpy.linspace(0, 1).size", "numpy.linspace.__wrapped__.__defaults__ = (3, True, False, None, 0)"),
        ("len(SEEN)", "SEEN.append(1)"),
        ("float(small[0])", "small[0] = 5"),
        ("float(large[0])", "large[0] = 5"),
    ],
)
def test_changed_state_does_not_reach_later_tasks(project, read_state, change_state):
    source = f"""
        import copyreg, decimal, json, logging, signal, sqlite3, numpy
        SEEN = []

        @recell.task
        def read_then_change(index, small, large):
            state = {read_state}
            {change_state}
            return state

        refs = read_then_change.map(range(20), small=numpy.zeros(1000), large=numpy.zeros(500_000))
        print(len(set(refs.result())))
    """
    assert run_script(project, source) == "1"


def test_tasks_draw_independent_random_numbers_even_after_a_seed(project):
    source = """
        import random, numpy

        @recell.task
        def draw_then_seed(index):
            values = random.random(), float(numpy.random.rand())
            random.seed(0), numpy.random.seed(0)
            return values

        print([len(set(column)) for column in zip(*draw_then_seed.map(range(50)).result())])
    """
    assert run_script(project, source) == "[50, 50]"


def test_crash_in_a_large_lease_fails_only_that_task(project):
    source = """
        @recell.task
        def crash_on_one(index):
            COUNT("crash" if index == 900 else "other")
            if index == 900:
                os.kill(os.getpid(), 9)
            return index

        refs = crash_on_one.map(range(1000))
        try:
            refs[900].result()
        except Exception as error:
            print(error)
        assert refs[:900].result() + refs[901:].result() == [*range(900), *range(901, 1000)]
    """
    assert "Task crash_on_one was killed by signal 9" in run_script(project, source)
    assert project.take_counts()[1] == {"crash": 3, "other": 999}


@pytest.mark.parametrize(
    ("options", "statement", "message", "attempt_count"),
    [
        ("retries=2", "raise KeyError('absent')", "absent", 3),
        ("timeout=0.5", "time.sleep(600)", "exceeded its timeout of 0.5 s", 1),
        ("retries=0", "sys.exit(3)", "SystemExit: 3", 1),
        ("retries=0", "os._exit(0)", "exit code 0", 3),
        ("retries=0", "return (index for index in range(3))", "generator", 1),
    ],
)
def test_failure_names_its_cause_after_the_last_attempt(project, options, statement, message, attempt_count):
    source = f"""
        @recell.task({options})
        def fail_always():
            COUNT("attempt")
            {statement}

        try:
            fail_always.submit().result()
        except Exception as error:
            print(error)
    """
    assert message in run_script(project, source)
    assert project.take_counts()[1] == {"attempt": attempt_count}


def test_tasks_behind_an_endless_task_move_to_another_worker(project):
    source = """
        @recell.task
        def block_on_one(index):
            COUNT("task")
            time.sleep(3600 * (index == 1500))

        refs = block_on_one.map(range(3000))
        print(len(refs[:1500].result() + refs[1501:].result()))
        refs[1500].cancel()
    """
    assert run_script(project, source) == "2999"
    assert project.take_counts()[1] == {"task": 3000}


def test_nested_tasks_deeper_than_the_slot_count_finish(project):
    source = """
        @recell.task
        def count_down(depth):
            COUNT("task")
            return 1 + count_down.submit(depth - 1).result() if depth else int(open("base.txt").read())

        print(count_down.submit(3).result())
    """
    for base, execution_count in [(10, 4), (10, 0), (20, 4)]:
        project.write_file("base.txt", str(base))
        assert run_script(project, source) == str(base + 3)
        assert project.take_counts()[1].get("task", 0) == execution_count


def test_output_of_c_code_and_subprocesses_is_captured(project):
    source = """
        import ctypes

        @recell.task
        def print_lines():
            print("python")
            os.system("echo shell")
            ctypes.CDLL(None).puts(b"libc")

        print_lines.submit().result()
    """
    for _ in range(2):
        assert run_script(project, source).split() == ["python", "shell", "libc"]


@pytest.mark.parametrize(
    "expression",
    [
        "read_cached('input.txt')",
        "helpers.read_cached('input.txt')",
        "__import__('help' + 'ers'[:index + 3]).read_cached('input.txt')",
        "Reader().read_text()",
        "reader.read_text()",
        "read_on_object(numpy)",
        "read_on_object(logging.getLogger('reader'))",
        "read_on_object(yaml.SafeLoader)",
        "read_with_default()",
        "__import__('fsspec').open('zip://input.txt::input.zip').fs.read_text('input.txt')",
        pytest.param(
            "str(pandas.read_csv('zip://input.txt::input.zip', header=None).iloc[0, 0])",
            marks=pytest.mark.skipif(
                importlib.metadata.version("pandas").startswith("2."),
                reason="pandas 2 closes the archive before it reads the member, also without recell",
            ),
        ),
        "mimetypes.inited and mimetypes.guess_type('a.input')[0] or read_mime_type()",
    ],
)
def test_cached_file_data_never_hides_a_read(project, expression):
    project.write_file(
        "helpers.py",
        "import functools\n@functools.cache\ndef read_cached(path):\n    return open(path).read()\n",
    )
    source = f"""
        sys.path.insert(0, os.getcwd())
        import functools, logging, mimetypes, helpers, numpy, pandas, yaml

        @functools.cache
        def read_cached(path):
            return open(path).read()

        def read_with_default(cache=[]):
            return (cache or cache.append(open("input.txt").read()) or cache)[0]

        def read_on_object(owner):
            if not hasattr(owner, "text"):
                owner.text = open("input.txt").read()
            return owner.text

        def read_mime_type():
            mimetypes.init(["input.types"])
            return mimetypes.guess_type("a.input")[0]

        class Reader:
            text = None

            def read_text(self):
                Reader.text = Reader.text or open("input.txt").read()
                return Reader.text

        @recell.task
        def read_input(index, reader):
            return {expression}

        print(set(read_input.map(range(12), reader=Reader()).result()))
    """
    for text in ("1", "2"):
        path = project.write_file("input.txt", text)
        project.write_file("input.types", f"{text} input")
        with zipfile.ZipFile(path.with_suffix(".zip"), "w") as archive:
            archive.write(path, path.name)
        assert run_script(project, source) == str({text})


def test_process_is_reused_after_reads_and_each_task_depends_on_its_own_file(project):
    source = """
        import numpy, xarray

        for index in range(12):
            if index == 5 or not os.path.exists(f"{index}.nc"):
                xarray.Dataset({"x": ("i", numpy.random.rand(2))}).to_netcdf(f"{index}.nc")

        @recell.task
        def read_without_closing(index):
            COUNT("task")
            return os.getpid(), float(xarray.open_dataset(f"{index}.nc")["x"].sum())

        print(len({process_id for process_id, _ in read_without_closing.map(range(12)).result()}))
    """
    assert int(run_script(project, source)) < 12
    project.take_counts()
    run_script(project, source)
    assert project.take_counts()[1] == {"task": 1}


@pytest.mark.parametrize(
    "draw", ["random.random()", "numpy.random.rand()", "numpy.random.default_rng().random()"]
)
def test_only_the_tasks_that_draw_random_numbers_are_reported(project, draw):
    source = f"""
        import random, numpy.random
        from recell.client.session import get_session

        get_session().on_notice = lambda notice: print("random numbers" in notice, end=" ")
        sample = recell.task(lambda index: {draw} if index == 300 else index)
        sample.map(range(400)).result()
        for indices in (range(300), range(301, 400), [300]):
            print(len(sample.map([*indices, *indices]).result()), end=" ")
    """
    assert run_script(project, source) == "600 198 True 2"


def test_process_is_reused_after_returning_an_instance_of_a_library_class(project):
    source = """
        import xarray

        create_array = recell.task(lambda index: xarray.DataArray([os.getpid(), index]))
        print(len({int(array[0]) for array in create_array.map(range(30)).result()}))
    """
    assert int(run_script(project, source)) < 15


def test_busy_worker_stops_the_fork_servers_that_it_evicted(create_cluster, tmp_path):
    project = Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(create_cluster(stores=1, workers=1).cluster_file)
    source = f"""
        import h5py, psutil

        get_server_id = recell.task(lambda index: h5py.__version__ and os.getppid())

        @recell.task
        def wait_for_evictions():
            server_ids = set()
            for index in range({MAX_FORK_SERVERS + 1}):
                os.environ["HDF5_PLUGIN_PATH"] = f"/absent/{{index}}"
                server_ids.add(get_server_id.submit(index).result())
            while all(map(psutil.pid_exists, server_ids)):
                time.sleep(0.05)
            return len(server_ids)

        print(wait_for_evictions.submit().result(timeout=120))
    """
    assert int(run_script(project, source)) == MAX_FORK_SERVERS + 1


@pytest.mark.parametrize("table", ["argument", "TABLE"])
@pytest.mark.parametrize(
    "statement",
    ["table[0].append(1)", "table[0][0] = 5", "table[1] = None", "table[0] = table.pop(0)"],
)
def test_change_to_a_shared_table_does_not_reach_later_tasks(project, table, statement):
    source = f"""
        TABLE = {{index: [index] for index in range(5000)}}

        @recell.task
        def read_then_change(index, argument):
            table = {table}
            text = repr(table)
            if index % 20 == 19:
                {statement}
            return text

        print(set(read_then_change.map(range(100), argument=TABLE).result()) == {{repr(TABLE)}})
    """
    assert run_script(project, source) == "True"


def test_task_that_reads_an_unserializable_option_fails(project):
    source = """
        import threading, dask

        dask.config.set({"project.lock": threading.Lock()})
        print(recell.task(lambda: dask.config.get("array.chunk-size")).submit().result())
        try:
            recell.task(lambda: bool(dask.config.get("project.lock", None))).submit().result()
        except Exception as error:
            print(error)
    """
    assert "128MiB\nThe task needs the dask option 'project.lock'" in run_script(project, source)


def test_import_in_a_task_follows_the_variable_that_it_set(cluster, tmp_path):
    project = Project(tmp_path)
    script = """
        import os, recell
        sys.path.append("src")
        def read_limits(limit):
            os.environ.update(LIMIT=limit, DASK_STUDY__LIMIT=limit)
            import dask, limits
            return COUNT("") and limits.LIMIT * dask.config.get("study.limit")
        recell.task(lambda: __import__("dask") and COUNT(""), cache=False).submit().result()
        print(recell.task(read_limits).map("234").result())
    """
    for factor in (1, 10):
        project.write_file("src/limits.py", f"import os\nLIMIT = {factor} * int(os.getenv('LIMIT', 0))")
        assert run_script(project, script) == f"{[factor * limit**2 for limit in (2, 3, 4)]}"


def test_write_to_a_copy_of_a_memory_map_fails(project):
    source = """
        import numpy
        values = numpy.memmap("values.bin", mode="w+", shape=4)
        large = numpy.memmap("large.bin", mode="w+", shape=2**26 + 1)
        fill_array = recell.task(lambda array: array.fill(7))
        references = [fill_array.submit(array) for array in (values, values[::2], large)]
        for reference in [*references, recell.task(lambda: values.fill(7)).submit()]:
            try:
                print(reference.result())
            except Exception as error:
                print("copy of a numpy.memmap" in str(error))
        print(fill_array.submit(numpy.memmap("values.bin", mode="c")).result())
        add_items = recell.task(lambda index, array: array[index] + values[index])
        print(sum(add_items.map(range(4), array=values).result()))
    """
    assert run_script(project, source).split() == ["True"] * 4 + ["None", "0"]


def test_write_to_a_copy_of_a_view_of_a_memory_map_fails(project):
    source = """
        import numpy, xarray
        values = numpy.asarray(numpy.memmap("values.bin", mode="w+", shape=4))
        fill_array = recell.task(lambda arrays: arrays[0].__setitem__(0, 7))
        for arrays in ([values], [values[1:], values], [xarray.DataArray(values)], [values.copy()]):
            try:
                print(fill_array.submit(arrays).result())
            except Exception as error:
                print("copy of a numpy.memmap" in str(error))
        print(recell.task(lambda arrays: arrays[0] is arrays[1]).submit([values, values]).result())
    """
    assert run_script(project, source).split() == ["True", "True", "True", "None", "True"]


def test_item_that_a_task_adds_to_a_set_has_the_same_position(project):
    source = """
        years = set(range(1950, 2020))
        for year in range(1950, 2016):
            years.discard(year)
        def add_year(years):
            years.add(1940)
            return list(years)
        print(recell.task(add_year).submit(years).result() == add_year(years))
    """
    assert run_script(project, source) == "True"


def test_large_memory_map_is_writable_and_a_returned_one_is_a_value(project):
    source = """
        import numpy
        large = numpy.memmap("large.bin", mode="w+", shape=2**26 + 1)
        print(recell.task(lambda array: array.flags.writeable and not array.any()).submit(large).result())
        try:
            recell.task(lambda array: array.put(2**25, 1)).submit(large).result()
        except recell.RecellError as error:
            print("copy of a numpy.memmap" in str(error))
        scratch = recell.task(lambda: numpy.memmap("scratch.bin", mode="w+", shape=4)).submit()
        print(recell.task(lambda array: array.fill(7) or array.sum()).submit(scratch).result())
    """
    assert run_script(project, source).split() == ["True", "True", "28"]


def test_file_that_a_result_kept_open_is_no_update_of_the_next_task(create_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("RECELL_CLUSTER", str(create_cluster(stores=1, workers=1).cluster_file))
    project = Project(tmp_path)
    source = f"""
        import numpy

        @recell.task(retries=1)
        def run_step(index):
            if index % 2 == 0:
                return numpy.memmap(f"{{index}}.bin", mode="w+", shape=4)
            if not os.path.exists(path := f"{project.log_directory}/{{index}}"):
                open(path, "w").close()
                raise ValueError("first attempt")
            return index

        print([run_step.submit(index).result() for index in range(6)][1::2])
    """
    assert run_script(project, source) == "[1, 3, 5]"
