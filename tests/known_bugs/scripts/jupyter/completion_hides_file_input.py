"""Tab completion or Shift-Tab fills a `cached_property`, and the next cell is saved without its input file.

Trigger: complete or inspect `station.data.co`, where `data` is a cached property that reads a file, and then run a cell
that uses `station.data`. After the file changes, `recell run` restores the old answer.
Cause: notebook/jupyter/kernel.py, `do_complete` and `do_inspect`, run user code on live variables under the passive
listener with no tracer. The mutation enters no step, so the next cell depends on the digest of the empty object.
"""

from harness import IS_CONTROL, run_scenario

DEFINITION = """import functools
class Station:
    def __init__(self, path):
        self.path = path
    @functools.cached_property
    def data(self):
        return [int(word) for word in open(self.path).read().split()]"""


def get_results(site):
    expected, actual = {}, {}
    for request in ("complete", "inspect"):
        site.write_file(f"{request}.txt", "1 2 3")
        sources = [DEFINITION, f"station = Station('{request}.txt')", "print(sum(station.data))"]
        site.write_notebook(sources)
        kernel = site.start_kernel()
        kernel.execute_cells(sources[:2])
        if not IS_CONTROL:
            text = "station.data.co" if request == "complete" else "station.data.count"
            kernel.receive_reply(getattr(kernel.client, request)(text))
        kernel.execute_cells(sources[2:], 3)
        kernel.stop_kernel()
        site.write_file(f"{request}.txt", "10 20 30")
        expected[request], actual[request] = "60", site.run_notebook()[0]
    return expected, actual


run_scenario(get_results)
