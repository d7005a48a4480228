"""A user function's calls are reused when an edit adds a use of a block that precedes them."""

SETUP = """import dask.array as da, numpy as np
def roll_block(block):
    COUNT("call")
    return np.roll(block, 1)
# These inexact steps are expensive enough to be saved for two uses, but not for one.
values = da.ones(800_000, chunks=400_000)
for _ in range(12):
    values = da.sin(values)"""
COUNTING_CELL = "print(((values + 1).map_blocks(roll_block, meta=np.empty(0)) > {}).sum().compute())"


def test_second_use_of_an_inexact_block_repeats_no_call(project):
    assert project.run([SETUP, COUNTING_CELL.format(0.5)]).counts["call"]
    assert not project.run([SETUP, COUNTING_CELL.format(0.6)]).counts["call"]
    result = project.run([SETUP, COUNTING_CELL.format("values")])
    assert not result.counts["call"]
