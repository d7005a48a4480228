"""The blocks of a lazy variable are saved, so that an edit below it repeats none of its library steps."""

import textwrap

import pytest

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
    ],
    ids=["elementwise", "rechunk", "rolling", "uneven"],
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
    project.run(build_cells(definition, 0.5))
    partner = import_for_partner(project, create_cluster, "--thin", "--editable-from", "4")
    assert not (partner.directory / "data.zarr").exists()
    cells = build_cells(definition, 0.6)
    assert partner.run(cells).texts == project.check(cells).texts
