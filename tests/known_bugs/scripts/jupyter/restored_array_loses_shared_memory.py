"""After an edit, a process pool writes to private copies of a shared array, and zeros are saved as the result.

Promise: BRIEF-3 and BRIEF-11; a run gives the result of a fresh run (docs/reruns.md).
Trigger: a restored cell creates `numpy.frombuffer(multiprocessing.RawArray(...))`, and forked processes of an edited
cell fill it. The control also keeps the RawArray in a variable, so that its cell is replayed.
Cause: an array over a shared anonymous mapping is saved by value, and loaded into private memory.
"""

from harness import IS_CONTROL, SetupError, run_scenario

SOURCES = [
    "import multiprocessing, numpy\n"
    f"counts = numpy.frombuffer({'buffer := ' * IS_CONTROL}multiprocessing.RawArray('d', 3))",
    """def count_days(index):
    counts[index] = index + THRESHOLD
with multiprocessing.get_context('fork').Pool(2) as pool:
    pool.map(count_days, range(3))
print(counts.tolist())""",
]


def get_results(site):
    original, edited = ([source.replace("THRESHOLD", value) for source in SOURCES] for value in ("30", "32"))
    expected = site.start_kernel("python3").execute_cells(edited).output
    site.write_notebook(original)
    if site.run_notebook()[0] != "[30.0, 31.0, 32.0]":
        raise SetupError("the first run failed")
    site.write_notebook(edited)
    return expected, site.run_notebook()[0]


run_scenario(get_results)
