"""Dask calls whose subprocess draws random numbers share one sample, so an ensemble has no spread.

Trigger: six members load equal initial states from different files, and each runs a stochastic program on its state.
Cause: client/dask/sample_counts.py `SampleCounts._count_calls` separates such calls only between graphs. Within one
graph,   calls with equal argument content have one fingerprint.
--control passes the member's index to the call.
"""

from harness import IS_CONTROL, Run, compare_with_reference

CELL = f"""
@dask.delayed
def load_state(index):
    return open(f"state-{{index}}.txt").read()

@dask.delayed
def run_model(state, index=None):
    return int(subprocess.check_output(["shuf", "-n", "1", "-i", f"{{state}}-1000000000"]))

members = dask.compute(*(run_model(load_state(index){", index" * IS_CONTROL}) for index in range(6)))
print("distinct members:", len(set(members)))
"""
compare_with_reference(
    "for index in 0 1 2 3 4 5; do printf 1 > state-$index.txt; done", Run(["import dask, subprocess", CELL])
)
