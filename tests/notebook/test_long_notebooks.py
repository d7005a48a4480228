"""The shortcuts that keep the cost of a cell independent of the number of earlier cells."""

import random
from types import SimpleNamespace
from unittest import mock

import pytest

from recell.fingerprint.addresses import HAS_VERSION_TAGS
from recell.notebook.cell_index import create_unindexed_cell
from recell.notebook.cell_sequence import Step
from recell.notebook.cell_source import CellSource
from recell.notebook.dependencies import resolve_reads
from recell.notebook.document import Document
from recell.notebook.jupyter.execution_order import describe_outdated_inputs
from recell.notebook.jupyter.notebook_order import NotebookOrder
from recell.notebook.records import CellRecord, Group, Read, ReadKind, Variable
from recell.notebook.saving.commit_pacing import MAX_EAGERLY_COMMITTED_CELLS
from recell.notebook.state import Origin, State
from recell.notebook.variables.write_log import WriteLog
from tests.notebook.test_jupyter_kernel import open_kernel, run_cells, save_notebook
from tests.support.cluster import wait_until
from tests.support.notebooks import Project


def create_notebook(sources):
    """Return a saved notebook whose ids are the indices of `sources`. Without any, it has no file."""
    document = Document.from_sources(sources)
    for index, cell in enumerate(document.code_cells):
        cell["id"] = str(index)
    return SimpleNamespace(load_document=lambda: document if sources else None)


def append_step(steps, cell_id, source, digest):
    """Append an execution of the assignment `source` of one name to another."""
    state, (target, operand) = steps[-1].state if steps else State(), source.split(" = ")
    record = CellRecord(CellSource(source).digest, groups=[Group({target: Variable(digest, "int")})])
    record.dependencies = resolve_reads(state, [Read(ReadKind.VALUE, operand)])
    origin = Origin(len(steps) + 1, source, state)
    state = state.apply_record(record, origin)
    steps.append(Step(origin, create_unindexed_cell(record), state, [], cell_id=cell_id))


@pytest.mark.parametrize("saved_count", [0, 4])
def test_incremental_order_equals_a_complete_walk(saved_count):
    def describe_cells(order):
        cells = order.list_cells(steps)
        return [(cell.step and cell.step.origin.index, cell.problem, cell.is_saved) for cell in cells]

    sources = [f"{target} = {operand}" for target in "abc" for operand in "abc"]
    for generator in map(random.Random, range(200)):
        notebook, steps = create_notebook(generator.choices(sources, k=saved_count)), []
        order = NotebookOrder(None, notebook)
        for _ in range(15):
            cell_id = generator.choice(["", *"012345"])
            append_step(steps, cell_id, generator.choice(sources), generator.choice([b"1", b"2"]))
            expected = describe_outdated_inputs(steps, NotebookOrder(None, notebook))
            assert describe_outdated_inputs(steps, order) == expected
            if generator.random() < 0.3:
                assert describe_cells(order) == describe_cells(NotebookOrder(None, notebook))


@pytest.mark.parametrize(("saved_sources", "expected"), [([], "012"), (["a = x", "b = x"], "021")])
def test_new_cell_follows_the_last_one_that_ran_only_in_a_saved_notebook(saved_sources, expected):
    steps = []
    for index in (0, 1, 0, 2):
        append_step(steps, str(index), f"{'abc'[index]} = x", b"1")
    cells = NotebookOrder(None, create_notebook(saved_sources)).list_cells(steps)
    assert "".join(cell.step.cell_id for cell in cells) == expected


@pytest.mark.parametrize("saved_count", [0, 50, 100])
def test_walk_is_linear_after_a_cell_has_run_out_of_order(saved_count):
    sources, steps = [f"v{index + 1} = v{index}" for index in range(100)], []
    order = NotebookOrder(None, create_notebook(sources[:saved_count]))
    with mock.patch.object(order, "_select_execution", wraps=order._select_execution) as select_execution:
        for index in [0, 1, *range(100), *range(100)]:
            append_step(steps, str(index), sources[index], b"%d" % len(steps))
            assert not describe_outdated_inputs(steps, order)
    assert 0 < select_execution.call_count <= len(steps)


@pytest.mark.skipif(not HAS_VERSION_TAGS, reason="without version tags, the log always gives up")
def test_write_log_lists_every_rebound_name_in_order_or_gives_up():
    generator, values, complete_count = random.Random(0), {}, 0
    log = WriteLog(values)
    for _ in range(2000):
        log.reset()
        earlier = dict(values)
        for _ in range(generator.randrange(4)):
            name, is_logged = generator.choice("abcdef"), generator.random() < 0.8
            if generator.random() < 0.7:
                (log.set_item if is_logged else values.__setitem__)(name, object())
            elif name in values:
                (log.discard_item if is_logged else values.pop)(name)
        if (names := log.get_names()) is not None:
            complete_count += 1
            assert names >= {name for name, _ in earlier.items() ^ values.items()}
            assert log.sort_names(set(values)) == list(values)
    assert 1000 < complete_count < 2000


def test_unobserved_deletion_before_a_replay_is_captured(cluster, tmp_path):
    project = Project(tmp_path)
    cells = ["items = (x for x in [1])", "level = 1"]
    deletion = "dict.pop(globals(), 'level')\nprint(list(globals()['item' + 's']))"
    project.run(cells[:1])
    project.run([*cells, deletion])
    project.check([*cells, deletion, "print('level' in globals())"], executed=[4])


def test_kernel_commits_the_last_of_many_quick_cells_while_it_is_idle(cluster, tmp_path):
    project = Project(tmp_path)
    cells = [f"level = {index}" for index in range(MAX_EAGERLY_COMMITTED_CELLS + 5)]
    save_notebook(project, cells)
    program = f"import recell; print(recell.load_checkpoint({project.name!r})['level'])"
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells)
        wait_until(lambda: project.run_python("-c", program, exit_code=None).stdout == f"{len(cells) - 1}\n")
