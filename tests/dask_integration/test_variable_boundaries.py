"""The blocks of a lazy variable are saved, so that an edit below it repeats none of its library steps."""

import textwrap

import dask.array as da
import numpy as np
import pytest
import zarr
from dask.core import flatten

from recell.client.dask.graph.nodes import collect_unsaved_nodes
from recell.client.dask.graph.source import GraphSource
from recell.client.dask.graph.translation import translate_source
from recell.client.dask.planning.grouping import group_saved_nodes
from recell.client.dask.planning.saved_nodes import plan_graph
from recell.client.dask.planning.separate_reads import separate_reads
from tests.dask_integration.test_bound_inputs import import_for_partner
from tests.dask_integration.test_summaries import count_translated_reads
from tests.support.dask_workloads import IMPORTS

WRITE_INPUT = """
import numpy as np, xarray as xr
values = np.random.default_rng(0).random((64, 128, 256), dtype="f4")
dataset = xr.Dataset({"tas": (("time", "lat", "lon"), values)}, {"lat": np.arange(128.0)})
dataset.chunk(time=8).to_zarr("data.zarr", consolidated=False)
"""
OPEN_INPUT = 'tas = xr.open_zarr("data.zarr", consolidated=False).tas'
GRADIENT = "derived = np.hypot(tas.differentiate('lat'), tas)"


@pytest.fixture
def project(project):
    project.run_python("-c", WRITE_INPUT)
    return project


def build_cells(definition, threshold):
    return [IMPORTS, OPEN_INPUT, definition, f"is_hot = derived > {threshold}", "print(int(is_hot.sum()))"]


@pytest.mark.parametrize(
    "definition",
    [
        GRADIENT,
        "derived = tas.chunk(time=-1, lat=16)",
        "derived = tas.rolling(time=3).mean()",
        "derived = abs(tas.chunk(lat=32).diff('time')) ** 1.5",
        "derived = (tas - tas.mean('time')) / tas.std('time')",
    ],
    ids=["elementwise", "rechunk", "rolling", "uneven", "z_score"],
)
def test_edit_starts_at_the_blocks_of_a_variable(project, definition):
    assert count_translated_reads(project, build_cells(definition, 0.5)) == {"read": 8}
    assert count_translated_reads(project, build_cells(definition, 0.6)) == {}
    project.check(executed=[])


def test_variable_that_is_cheaper_to_compute_is_not_saved(project):
    for threshold in (0.5, 0.6):
        cells = build_cells("derived = tas - 0.1", threshold)
        assert count_translated_reads(project, cells) == {"read": 8}


def test_saving_a_variable_does_not_repeat_the_calls_that_use_it(project):
    definition = f"""
        def smooth(block):
            if block.size > 1:
                COUNT("smooth")
            return block[::-1]
        {GRADIENT}
        print(float(derived.data.map_blocks(smooth, dtype="f4").sum()))
    """
    later_use = 'print(float(derived.data.map_blocks(smooth, dtype="f4").max()))'
    result = project.check(
        [IMPORTS, OPEN_INPUT, textwrap.dedent(definition), later_use, later_use.replace("max", "min")]
    )
    assert result.counts == {"smooth": 8}


@pytest.mark.parametrize(
    "definition", [GRADIENT, "derived = tas.rolling(time=3).mean()"], ids=["values", "parts"]
)
def test_partner_without_the_input_edits_the_threshold(project, create_cluster, definition):
    # With other tests' data, the run would reuse their work, and the bundle would include the input.
    project.run_python("-c", WRITE_INPUT.replace("rng(0)", "rng(1)").replace("False)", "False, mode='w')"))
    project.run(build_cells(definition, 0.5))
    partner = import_for_partner(project, create_cluster, "--thin", "--editable-from", "4")
    assert not (partner.directory / "data.zarr").exists()
    cells = build_cells(definition, 0.6)
    assert partner.run(cells).texts == project.check(cells).texts


def list_stored_nodes(result, *variables):
    source = GraphSource(result.dask)
    source.variable_names = {variable.name for variable in variables}
    graph = translate_source(source, list(flatten(result.__dask_keys__())), lambda window: False)
    separate_reads(graph)
    tasks = group_saved_nodes(graph, plan_graph(graph))
    return [node for nodes in tasks for node in nodes if not node.is_transient]


def create_source():
    return da.from_zarr(zarr.zeros((1460, 96, 128), chunks=(73, 96, 128), dtype="f4"))


@pytest.mark.parametrize(
    ("define", "index"),
    [(lambda array: da.sin(da.sin(array)), np.s_[:, 3, 4]), (lambda array: array.rechunk((-1, 8, -1)), 0)],
    ids=["time_series", "map"],
)
def test_sample_of_many_blocks_is_saved_instead_of_its_variable(define, index):
    variable = define(create_source())
    sample = variable[index]
    nodes = list_stored_nodes((sample > 0.5).sum(), variable)
    assert sum(node.key[0] == sample.name for node in nodes) == sample.npartitions
    assert sum(node.size for node in nodes) < variable.nbytes / 100
    nodes = list_stored_nodes((variable - sample.mean() > 0.5).sum(), variable)
    assert sum(node.key[0] == variable.name for node in nodes) == variable.npartitions


@pytest.mark.parametrize(
    "define",
    [
        lambda array: da.sin(array.rechunk((-1, 8, -1))),
        lambda array: da.exp(da.sin(array)) * da.log1p(abs(array)),
    ],
    ids=["rechunk", "several_uses"],
)
def test_operand_of_a_threshold_is_saved_if_only_transient_values_precede_it(define):
    operand = define(create_source())
    nodes = list_stored_nodes((operand > 0.5).sum() + operand.mean() + operand.std() + operand.max())
    assert sum(node.key[0] == operand.name for node in nodes) == operand.npartitions


@pytest.mark.parametrize("scope", ["variable", "mask", "computing_cell"])
def test_anomaly_is_saved_if_a_threshold_follows(scope):
    source = create_source()
    anomaly = source - source.mean(0)
    mask = anomaly > 0.5
    variables = {"variable": [anomaly], "mask": [mask], "computing_cell": []}[scope]
    nodes = list_stored_nodes(mask.sum(), *variables)
    assert sum(node.key[0] == anomaly.name for node in nodes) == anomaly.npartitions
    assert sum(node.size for node in nodes) < 1.1 * anomaly.nbytes


def test_anomaly_that_is_only_reduced_or_weighted_is_not_saved_again():
    source = create_source()
    anomaly = source - source.mean(0)
    assert sum(node.size for node in list_stored_nodes(anomaly.max(), anomaly)) < anomaly.nbytes / 10
    variable = da.sin(da.sin(source))
    weighted = variable * da.from_array(np.arange(128, dtype="f4"))
    assert sum(node.size for node in list_stored_nodes((weighted > 1).sum(), variable)) < 1.1 * source.nbytes


@pytest.mark.parametrize("output_count", [1, 2])
def test_variable_below_a_function_of_core_dimensions_is_saved(output_count):
    def copy_fields(block):
        return block if output_count == 1 else (block, block)

    signature = "(y,x)->" + ",".join(["(y,x)"] * output_count)
    outputs = da.apply_gufunc(
        copy_fields,
        signature,
        create_source(),
        output_dtypes=["f4"] * output_count if output_count > 1 else "f4",
    )
    variable = da.sin(da.sin(outputs if output_count == 1 else outputs[0]))
    nodes = list_stored_nodes((variable > 0.5).sum(), variable)
    assert sum(node.key[0] == variable.name for node in nodes) == variable.npartitions


def test_mask_is_saved_only_if_a_second_threshold_needs_nothing_else_of_the_input():
    source = create_source()
    mask = source > 300
    for result, is_saved in [
        (mask[1:].astype("i1") + mask[:-1] >= 2, True),
        (mask.sum(0) > 10, False),
        (da.where(mask, source, 0) > 310, False),
    ]:
        saved_count = sum(node.key[0] == mask.name for node in list_stored_nodes(result.sum()))
        assert saved_count == mask.npartitions * is_saved


def test_tasks_of_a_mask_do_not_depend_on_whether_its_limit_is_already_saved():
    source = da.from_zarr(zarr.zeros((1460, 192, 256), chunks=(365, 192, 256), dtype="f4"))
    columns = source.rechunk((-1, 8, -1))
    computed = columns.map_blocks(lambda block: block[:1], chunks=(1, 8, 256), dtype="f4")
    saved = da.from_zarr(zarr.zeros(computed.shape, chunks=computed.chunksize, dtype="f4"))
    source_reads = []
    for limit in (computed, saved):
        mask = source.rechunk((365, 48, -1)) > limit.rechunk((1, 48, -1))
        stored = list_stored_nodes((mask[1:].astype("i1") + mask[:-1] >= 2).sum(), limit)
        steps, _ = collect_unsaved_nodes([node for node in stored if node.key[0] == mask.name], ())
        source_reads.append({node.key for node in steps if node.key[0] == source.name})
    assert source_reads[0] == source_reads[1]
