"""Notebooks that rely on Dask's in-process schedulers get the same answers."""

import logging
import os
import socket
import warnings

import dask
import dask.diagnostics
import pytest

import recell
from tests.support.dask_workloads import IMPORTS, run_script
from tests.support.kernels import start_kernel

PERSIST = """
import shutil, time
xr.Dataset({"tas": ("x", np.arange(4.0))}).to_zarr("data.zarr", mode="w")
lazy = xr.open_zarr("data.zarr")
delay = da.from_delayed(dask.delayed(lambda: COUNT("delay") and time.sleep(0.5) or np.ones(4))(), (4,), float)
persisted = (lazy + xr.DataArray(delay, dims="x")).persist()
"""


def test_persist_without_a_client_finishes_before_its_input_is_deleted(project):
    project.check([IMPORTS, f"{PERSIST}shutil.rmtree('data.zarr')", "print(persisted.tas.values)"])


def test_persisted_dataset_may_replace_its_store_with_a_client(project):
    cells = [
        f"{IMPORTS}\nfrom distributed import Client\nclient = Client()",
        f"{PERSIST}persisted.to_zarr('data.zarr', mode='w');",
        "print(xr.open_zarr('data.zarr').tas.values)",
    ]
    assert project.run(cells).texts[2] == "[1. 2. 3. 4.]\n"


def test_memory_file_system_is_read_in_this_process(project):
    write_cell = "xr.Dataset({'tas': ('x', np.arange(4.0))}).chunk(x=2).to_zarr('memory://a.zarr');"
    for factor in (1, 2):
        project.check([IMPORTS, write_cell, f"print(xr.open_zarr('memory://a.zarr').tas.values * {factor})"])


def test_function_that_only_mutates_objects_runs_in_this_process(project):
    cell = """
squares, output = [], np.zeros(3)
def append_values(*values):
    [squares.append(value) for value in values]
def append_square(index):
    append_values(index**2)
def fill_element(array, index):
    array[index] = index
dask.compute([(dask.delayed(append_square)(i), dask.delayed(fill_element)(output, i)) for i in range(3)]);
"""
    for suffix in (1, 2):
        project.check([IMPORTS, cell, f"print(sorted(squares), output, {suffix})"])


MUTATING_FUNCTIONS = """
import helpers, os
log, output, totals, call_count, generator = [], np.zeros(2), {}, 0, np.random.default_rng(1)
def create_counter():
    count = 0
    def increment():
        nonlocal count
        return (count := count + 1)
    return increment
increment = create_counter()
def count_call():
    global call_count
    return (call_count := call_count + 1)
def set_item(container, key):
    container[key] = 5
    print("set", open(f"{key}.txt", "w").write("text"))
    return key
class Model:
    instance_count = 0
    def fit(self):
        self.is_fitted = True
        return self
def count_instance():
    Model.instance_count += 1
    return 1
model = Model()
"""
MUTATING_CALLS = {
    "dask.delayed(lambda: log.append(1) or 7)()": "log",
    "dask.delayed(log.pop)()": "log",
    "dask.delayed(lambda pair: pair[0].append(pair[1]) or 7)((log, dask.delayed(abs)(-2)))": "log",
    "dask.delayed(lambda _: len(log))(dask.delayed(list.append)(log, 3))": "log",
    "da.ones(2).map_blocks(lambda block, items: items.append(4) or block, items=log, meta=output[:0])": "log",
    "da.ones(2).map_blocks(lambda x, block_id, y: y.append(8) or x, y=log, meta=output[:0])": "log",
    "dask.bag.from_sequence([5]).map(lambda item: log.append(item) or item).sum()": "log",
    "dask.delayed(set_item)(output, 1)": "output",
    "dask.delayed(set_item)(container=totals, key='a')": "totals",
    "dask.delayed(set_item)(dask.delayed(output)[:1], 0)": "output",
    "dask.delayed(lambda: log)().append(9)": "log",
    "(lambda new: dask.delayed(lambda x, _: x.is_fitted)(new, new.fit()))(dask.delayed(Model)())": "0",
    "(lambda new: dask.delayed([new, dask.delayed(set_item)(new, 2)]))(dask.delayed(lambda: {})())": "0",
    "dask.delayed(lambda: os.environ.update(STAGE='b'))()": "os.environ['STAGE']",
    "dask.delayed(increment)()": "increment()",
    "dask.delayed(count_call)()": "call_count",
    "dask.delayed(count_instance)()": "Model.instance_count",
    "dask.delayed(model).fit().is_fitted": "vars(model)",
    "dask.delayed(lambda: generator.random())()": "generator.random()",
    "np.random.seed(1) or dask.delayed(lambda: np.random.rand())()": "np.random.rand()",
    "dask.delayed(helpers.record)(6)": "helpers.RECORDS",
}


def test_function_with_a_result_mutates_the_original_object(project):
    project.write_file(
        "helpers.py",
        "import threading\nLOCK, RECORDS = threading.Lock(), []\n"
        "def record(value):\n    with LOCK:\n        RECORDS.append(value)\n    return value",
    )
    calls = [f"print({call}.compute(), {state})" for call, state in MUTATING_CALLS.items()]
    cells = [f"{IMPORTS}, dask.bag", MUTATING_FUNCTIONS, *calls]
    project.check(cells)
    project.check([*cells, "print(log, output, totals, helpers.RECORDS)"], executed=[len(cells) + 1])


def test_only_the_calls_that_mutate_are_repeated(project):
    source = """
    rejected = []
    @dask.delayed
    def validate(index):
        COUNT(f"call {index}")
        if index == 1:
            rejected.append(index)
        return index
    print(dask.delayed(sum)(list(map(validate, range(3)))).persist().compute(), rejected)
    """
    for expected_counts in ({"call 0": 1, "call 1": 2, "call 2": 1}, {"call 1": 2}):
        output, counts = run_script(project, source)
        assert (output.splitlines()[0], counts) == ("3 [1]", expected_counts)


def test_mutation_before_an_exception_takes_effect(session):
    log = []
    with pytest.raises(ZeroDivisionError):
        dask.delayed(lambda: log.append(1) or 1 / 0)().compute()
    assert log == [1]


def test_mutating_call_appends_to_a_file_once(session, tmp_path):
    log, sizes = [], {}

    def append_line():
        with open("log.txt", "a") as file:
            return file.write("line")

    def record_size():
        sizes["line"] = append_line()

    dask.compute(dask.delayed(lambda: log.append(append_line()))(), dask.delayed(record_size)())
    assert (log, sizes) == ([4], {"line": 4})
    dask.delayed(lambda alias: alias.append(append_line()))(log).compute()
    assert log == [4, 4]
    with pytest.raises(recell.TaskError, match="modified a file in place"):
        dask.delayed(lambda: log.append(os.system("printf line >> log.txt")))().compute()
    assert (tmp_path / "log.txt").read_text() == "line" * 4


def test_reading_objects_and_mutating_blocks_stay_on_workers(project):
    source = """
    import dask.dataframe as dd, pandas as pd, scipy.interpolate
    xr.DataArray([1.0, 2.0], {"x": [0, 1]}).to_netcdf("mask.nc")
    mask, table = xr.open_dataarray("mask.nc"), pd.DataFrame({"rain": [1.0, 2.0]}, index=["a", "b"])
    spline = scipy.interpolate.interp1d([0, 9], [0, 9])
    def scale(value):
        return float(spline(value) * mask.load().sel(x=1) * table.loc["b", "rain"])
    def clip_block(block):
        block[:] = 1
        return block
    def add_column(rows):
        rows["snow"] = 1
        return rows
    assert len(dask.delayed(add_column)(dask.delayed(add_column)(dask.delayed(table).copy())).compute()) == 2
    for read in (lambda: float(lazy.mean().to_array()[0]), lambda: len(lazy.load())):
        lazy = xr.open_dataset("mask.nc")
        assert dask.delayed(read)().compute()
    blocks = da.from_array(np.zeros(4), 2).map_blocks(clip_block, meta=np.zeros(0))
    print(xr.apply_ufunc(scale, xr.DataArray(blocks), dask="parallelized", vectorize=True).values)
    print(dd.from_pandas(table, 2).map_partitions(add_column).snow.sum().compute())
    """
    assert run_script(project, source)[0] == "[4. 4. 4. 4.]\n2"


def test_task_warning_passes_through_the_filters_of_the_caller(session, capsys):
    call = dask.delayed(lambda: warnings.warn("deprecated", FutureWarning, stacklevel=1))()
    with pytest.warns(FutureWarning, match="deprecated"):
        call.compute()
    with warnings.catch_warnings(action="error"), pytest.raises(FutureWarning):
        call.compute()
    with warnings.catch_warnings(action="ignore"):
        call.compute()
    assert capsys.readouterr().err == ""


def test_progress_bar_completes(session, capsys):
    with dask.diagnostics.ProgressBar(), dask.diagnostics.Profiler() as profiler:
        dask.delayed(abs)(-1).compute()
    assert "100% Completed" in capsys.readouterr().out
    assert len(profiler.results) == 1


def test_equal_random_calls_in_separate_cells_draw_independent_samples(project):
    definition = "draw = dask.delayed(lambda: COUNT('draw') and np.random.default_rng().random())"
    cells = [IMPORTS, definition, *["print(draw().compute())"] * 2]
    first = project.run(cells)
    assert first.texts[2] != first.texts[3]
    second = project.run([*cells[:3], f"{cells[3]}; unused = 1", cells[3]])
    assert (second.texts[:4], second.executed, second.counts) == (first.texts, [4, 5], {"draw": 1})
    assert second.texts[4] not in first.texts


def test_only_unseeded_draws_are_repeated(project):
    unseeded = [
        "os.urandom(8)",
        "uuid.uuid4()",
        "secrets.token_hex()",
        "random.Random().random()",
        "np.random.RandomState().rand()",
        "np.random.seed() or np.random.rand()",
        "(random.random(), random.seed(1))",
    ]
    seeded = [
        "np.random.RandomState(1).rand()",
        "np.random.seed(1) or np.random.rand()",
        "random.seed(1) or random.random()",
        "random.Random(1).random()",
        "bool(dask.utils.SerializableLock())",
    ]
    lines = [
        f"dask.delayed(lambda: COUNT({draw!r}) and ({draw}))().compute()" for draw in (unseeded + seeded) * 2
    ]
    counts = run_script(project, "\n".join(["import os, random, secrets, uuid", *lines]))[1]
    assert counts == dict.fromkeys(unseeded, 2) | dict.fromkeys(seeded, 1)


@pytest.mark.parametrize("body", ["open(f'{index}.txt', 'w').write(str(options))", "return options['scale']"])
def test_function_with_a_file_or_result_executes_once(project, body):
    source = f"""
    options = dict(scale=2)
    def process(index):
        COUNT("process")
        {body}
    dask.compute([dask.delayed(process)(index) for index in range(2)])
    """
    assert run_script(project, source) == ("", {"process": 2})


@pytest.mark.parametrize("method", ["compute()", "persist().compute()"])
def test_loop_of_equal_random_graphs_draws_independent_samples(project, method):
    cell = f"""
def resample(block):
    COUNT("resample")
    return np.random.permutation(block)
members = [da.arange(50).map_blocks(resample, meta=np.zeros(0)).{method} for _ in range(3)]
print(len({{member.tobytes() for member in members}}), members)
"""
    first = project.run([IMPORTS, cell])
    assert first.texts[1].startswith("3 ")
    second = project.run([IMPORTS, cell + "unused = 1"])
    assert (second.texts, second.counts) == (first.texts, {})


def test_loop_of_equal_seeded_graphs_executes_once(project):
    source = """
    draw = dask.delayed(lambda: COUNT("draw") and np.random.default_rng(1).random())
    print(len({draw().compute() for _ in range(3)}))
    """
    assert run_script(project, source) == ("1", {"draw": 1})


def test_log_records_reach_the_handlers_of_the_caller(session, caplog):
    dask.delayed(lambda: logging.warning("processed"))().compute()
    assert caplog.messages == ["processed"]


def test_equal_delayed_call_that_ran_a_subprocess_is_repeated(project):
    source = """
    import os, subprocess
    functions = [
        lambda: COUNT("run") and subprocess.check_output(["od", "-N8", "/dev/urandom"]),
        lambda: COUNT("system") and os.system("awk 'BEGIN {random_value = rand()}'"),
        lambda: COUNT("mktemp") and subprocess.check_output(["mktemp", "-u"]),
    ]
    for function in functions * 2:
        dask.delayed(function)().compute()
    echo = dask.delayed(lambda text: COUNT(text) and subprocess.check_output(["echo", text]))
    dask.compute(*map(echo, TEXTS))
    dask.compute(echo("a"), echo("b"))
    """
    counts = run_script(project, source.replace("TEXTS", "[]"))[1]
    assert counts == {"run": 2, "system": 2, "mktemp": 2, "a": 1, "b": 1}
    assert run_script(project, source.replace("TEXTS", "['a']"))[1] == {"a": 1}


@pytest.mark.parametrize(
    ("argument", "call_count"), [("dask.delayed(abs)(index)", 2), ("draw(index)", 2), ("index", 260)]
)
def test_draws_of_a_subprocess_are_not_shared_between_delayed_graphs(project, argument, call_count):
    definition = """
import subprocess
draw = dask.delayed(lambda _: COUNT("draw") and subprocess.check_output(["od", "-N8", "/dev/urandom"]))
samples = ()
"""
    cell = f"samples += dask.compute(*[draw({argument}) for index in range({call_count})])"
    cells = [IMPORTS, definition, cell, cell, "print(len(set(samples)))"]
    assert project.run(cells).texts[4] == f"{2 * call_count}\n"
    cells[3] += "\nunused = 1"
    assert project.run(cells).counts == {}


def test_draws_of_a_subprocess_are_shared_only_through_a_lazy_variable(project):
    definition = """
import subprocess
def draw(block):
    return COUNT("draw") and np.frombuffer(subprocess.check_output(["head", "-c8", "/dev/urandom"]), "i8")
def create_member():
    return da.arange(2, chunks=1).map_blocks(draw, meta=np.zeros(0, "i8"))
"""
    cells = [
        IMPORTS,
        definition,
        "first = create_member().compute()",
        "print(create_member().compute() == first)",
    ]
    cells += ["member = create_member()", "total = member.sum().compute()", "peak = member.max().compute()"]
    result = project.run(cells)
    assert (result.texts[3], result.counts) == ("[False False]\n", {"draw": 6})
    for index in (3, 6):
        cells[index] += "\nunused = 1"
    assert project.run(cells).counts == {}
    cells.insert(5, "trial = member[:1].compute()")
    assert project.run(cells).counts == {}


@pytest.mark.parametrize("is_inserted", [False, True])
def test_unfinished_random_persist_shares_no_sample_after_a_restore(project, is_inserted):
    definition = f"""{IMPORTS}
import distributed, time
client = distributed.Client()
def perturb(block, label={project.name!r}):
    time.sleep(2)
    return block + np.random.rand()
def create_member():
    return da.zeros(1).map_blocks(perturb, meta=np.zeros(0))
"""
    first, second = "first = create_member().persist()", "second = create_member().compute()"
    comparison = "print(first.compute() == second)"
    for cells in ([second] if is_inserted else [first, "first.compute()"], [first, second, comparison]):
        with start_kernel(project.directory, project.environment) as kernel:
            texts = [kernel.execute_cell(cell).text for cell in (definition, *cells)]
    assert texts[-1] == "[False]\n"


def test_words_in_a_function_do_not_make_it_random(project):
    source = """
    import sklearn.utils
    def scale(sample):
        "Scales a random sample."
        return COUNT("scale") and sklearn.utils.as_float_array([sample]).sum()
    print([dask.delayed(scale)(2).compute() for _ in range(2)])
    """
    assert run_script(project, source)[1] == {"scale": 1}


@pytest.mark.parametrize("method", ["compute()", "persist().compute()"])
def test_equal_blocks_get_their_own_samples_under_a_client(project, method):
    imports = f"{IMPORTS}\nfrom distributed import Client\nclient = Client()"
    cell = f"""
def perturb(block):
    return block + np.random.rand() * bool(COUNT("perturb"))
members = (da.arange(4, chunks=1) * 0.0).map_blocks(perturb, meta=np.zeros(0))
samples = np.concatenate([members.{method} for _ in range(2)])
print(len(set(samples)), samples)
"""
    first = project.run([imports, cell])
    assert (first.texts[1][:2], first.counts) == ("8 ", {"perturb": 8})
    second = project.run([imports, cell + "unused = 1"])
    assert (second.texts[1], second.counts) == (first.texts[1], {})


def test_figure_that_a_library_opens_reaches_the_caller(project):
    cell = """
import matplotlib.pyplot as plt, pandas as pd
dask.delayed(lambda: pd.Series(range(5)).hist() and 1)().compute()
print(len(plt.get_fignums()))
plt.close()
"""
    assert project.check([IMPORTS, cell]).texts[1] == "1\n"


def test_mutated_block_reaches_a_later_step(project):
    cell = """
def clear(block):
    block[:] = 0
    return block + 1
blocks = da.arange(4.0, chunks=2).map_blocks(lambda block: np.array(list(block)), meta=np.zeros(0))
cleared = blocks.map_blocks(clear, meta=np.zeros(0))
print((blocks + cleared).compute(optimize_graph=False))
"""
    assert project.check([IMPORTS, cell]).texts[1] == "[1. 1. 1. 1.]\n"


@pytest.mark.parametrize("operand", ["persisted", "persisted[1:].T", "(persisted + 1)"])
def test_mutated_block_stays_in_its_persisted_array(project, operand):
    definition = """
def increment(block):
    block[:] += 1
    return block * 2
persisted = (da.arange(4.0, chunks=2) * 2).persist()
copied = persisted.map_blocks(lambda block: np.array(list(block)), meta=np.zeros(0))
"""
    mutation = f"print({operand}.map_blocks(increment, meta=np.zeros(0)).compute())"
    reads = ["print(persisted.compute(), persisted.compute(scheduler='sync'))", "print(copied.compute())"]
    project.check([IMPORTS, definition, *reads])
    result = project.check([IMPORTS, definition, mutation, mutation, *reads, definition, *reads])
    assert ("runs in this process" in result.process.stderr) == ("+" not in operand)
    project.check([IMPORTS, definition, mutation, *reads])


@pytest.mark.parametrize("decorator", ["numba.njit", "numba.vectorize"])
def test_compilation_in_a_task_freezes_the_globals_of_the_kernel(project, decorator):
    pytest.importorskip("numba")
    cells = [
        f"{IMPORTS}, numba\nfactor = 2",
        f"@{decorator}\ndef scale(value): return value * factor\n"
        "@numba.njit\ndef shift(value): return value + factor\n"
        "def apply_scale(value): return scale(value) if value else shift(value)",
        "print(dask.delayed(apply_scale)(1.0).compute())",
        "factor = 3",
        "print(dask.delayed(apply_scale)(5.0).compute())",
        "print(scale(1.0), shift(1.0))",
    ]
    assert project.check(cells).texts[4:] == ["10.0\n", "2.0 4.0\n"]
    for index in (5, 2):
        cells[index] += "\nunused = 1"
        project.check(cells)
    project.check([*cells[:2], cells[3], cells[5]])


def test_logging_function_stays_on_workers_unless_its_saved_records_are_incomplete(project):
    source = """
    import logging, sys
    logging.basicConfig(level="LEVEL", stream=sys.stdout, format="%(message)s")
    def process():
        logging.debug("detail")
        logging.getLogger("analysis").info("processed %d", bool(COUNT("process")))
    dask.delayed(process)().compute()
    """
    assert run_script(project, source.replace("LEVEL", "INFO")) == ("processed 1", {"process": 1})
    assert run_script(project, source.replace("LEVEL", "INFO")) == ("processed 1", {})
    assert run_script(project, source.replace("LEVEL", "ERROR")) == ("", {})
    assert run_script(project, source.replace("LEVEL", "DEBUG"))[0].startswith("detail\nprocessed 1\n")


def test_seed_of_the_notebook_applies_to_draws_inside_a_library(project):
    definitions = f"{IMPORTS}\nfrom sklearn.utils import shuffle"
    call = "print(dask.delayed(str)(dask.delayed(shuffle)(np.arange(20))).compute())"
    project.run([definitions, "pass", call])
    for seed in (1, 2):
        project.check([definitions, f"np.random.seed({seed})", call, call, "print(np.random.rand())"])


def test_function_uses_what_another_import_registered(project):
    imports = f"{IMPORTS}, sklearn.impute\nfrom sklearn.experimental import enable_iterative_imputer"
    cell = """
log = []
@dask.delayed
def count_iterations(count):
    log.append(sklearn.impute.IterativeImputer(max_iter=count).max_iter)
    return count
print(dask.delayed(sum)([count_iterations(dask.delayed(abs)(-i)) for i in range(3)]).compute(), sorted(log))
def impute(block):
    return sklearn.impute.IterativeImputer().fit_transform(block)
print(da.ones((60_000, 1), chunks=30_000).map_blocks(impute, dtype=float).persist().sum().compute())
"""
    project.check([imports, cell])


def test_error_in_a_function_is_raised_with_its_output_once(session, capsys):
    with pytest.raises(ZeroDivisionError):
        dask.delayed(lambda: print("started") or 1 / 0)().compute()
    assert capsys.readouterr().out == "started\n"


def test_failed_call_with_a_lasting_effect_is_not_repeated(session, tmp_path):
    def append_line():
        with open("log.txt", "a") as file:
            return file.write("line") / 0

    with socket.create_server(("127.0.0.1", 0)) as server:
        address = server.getsockname()
        for function in (append_line, lambda: socket.create_connection(address).close() or 1 / 0):
            with pytest.raises(ZeroDivisionError):
                dask.delayed(function)().compute()
        server.accept()[0].close()
        server.setblocking(False)
        with pytest.raises(BlockingIOError):
            server.accept()
    assert (tmp_path / "log.txt").read_text() == "line"
