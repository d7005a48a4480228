"""Reports each result as it arrives, because the reporting process may end at any time.

A parent task tells its worker, for `invalidate`. A subprocess tells the cell or task that started it.
"""

from collections.abc import Callable, Sequence

from recell.client.batch import Batch
from recell.client.failures import DeferredFailure
from recell.formats.content import Content
from recell.formats.task_tree import TaskTable


def report_batch(batch: Batch, report_tables: Callable[[list[TaskTable]], None]) -> None:
    """Report the present and future results of `batch`, which must not have started."""
    reported_trees: set[Content] = set()

    def report_results(indices: Sequence[int], results: Sequence[Content | None]) -> None:
        table = TaskTable(batch.name, [], [], [])
        trees = batch.subtrees - reported_trees if len(batch.subtrees) > len(reported_trees) else set()
        reported_trees.update(trees)
        for index, result in zip(indices, results, strict=True):
            if isinstance(error := batch.errors.get(index), DeferredFailure):
                trees.add(error.failure.task_tree)
            elif result and index not in batch.volatile_reasons:
                table.fingerprints.append(batch.fingerprints[index])
                table.variants.append(batch.variants[index])
                table.results.append(result)
        table.subtrees = sorted(filter(None, trees))
        if table.results or table.subtrees:
            report_tables([table])

    report_results(range(len(batch.results)), batch.results)
    batch.on_results = report_results
