"""A future that has its result is saved, so reading the result does not repeat the pool's work."""

from tests.support.notebooks import Project

IMPORTS = "import time\nfrom concurrent.futures import Future, ThreadPoolExecutor, as_completed"


def test_finished_futures_are_loaded_with_their_results(cluster, tmp_path):
    project = Project(tmp_path)
    source = """time.sleep(1.5)
with ThreadPoolExecutor(2) as executor:
    futures = {executor.submit(list, range(size)): size for size in (4, 9)}
    results = [future.result() for future in futures]"""
    project.run([IMPORTS, source, "print(results)"])
    edited = "results[0].append(7)\nprint(sorted(item.result() for item in as_completed(futures)))"
    project.check([IMPORTS, source, edited], executed=[3])


def test_pending_and_failed_futures_are_replayed(cluster, tmp_path):
    project = Project(tmp_path)
    source = "pending, failed = Future(), Future()\nfailed.set_exception(ValueError('no data'))"
    project.run([IMPORTS, source, "pass"])
    result = project.check([IMPORTS, source, "print(pending.done(), failed.exception())"])
    assert result.replayed == [2]
