"""Restoring several cells shares its round trips, and no prefetched answer outlives an execution."""

import os
import time

import recell
from recell.client.session import get_session
from recell.notebook.cell_index import CellIndex, Miss
from recell.notebook.state import State
from tests.notebook.test_cell_races import prepare_save
from tests.support.cluster import wait_until
from tests.support.notebooks import Project


def prefetch_cells(codes):
    index = CellIndex(get_session())
    index.prefetch_read_sets(codes)
    index.prefetch_cells([])
    return index


def test_prefetched_cells_are_found_without_a_lookup(cluster, monkeypatch):
    codes, state = [os.urandom(32) for _ in range(3)], State()
    entries = [prepare_save(code, "left", state)[1].save_cell().entry for code in codes]
    index = prefetch_cells(codes)
    monkeypatch.setattr(get_session().store, "lookup", None)
    monkeypatch.setattr(get_session().confirmer, "find_cells", None)
    assert [index.find_cell(code, state).entry for code in codes] == entries


def test_cell_that_was_saved_after_the_prefetch_is_found(cluster):
    (code, late_code), state = (os.urandom(32), os.urandom(32)), State()
    prepare_save(code, "left", state)[1].save_cell()
    index = prefetch_cells([code, late_code])
    entry = prepare_save(late_code, "left", state)[1].save_cell().entry
    assert index.find_cell(late_code, state).entry == entry


def test_miss_discards_the_prefetched_cells(cluster):
    code, state = os.urandom(32), State()
    cell = prepare_save(code, "left", state)[1].save_cell()
    index = prefetch_cells([code])
    assert isinstance(index.find_cell(os.urandom(32), state), Miss)
    CellIndex(get_session()).discard_cell(cell)
    assert isinstance(index.find_cell(code, state), Miss)


def test_cell_is_not_restored_after_a_forced_cell_above_it_replaced_its_task(cluster, tmp_path):
    project = Project(tmp_path)
    cells = [
        f"import os, recell\n@recell.task\ndef draw(seed={os.urandom(8)!r}): return os.urandom(8)",
        "%%recell force\nprint(draw.submit().result())",
        "print(draw.submit().result(), end='\\n')",
    ]
    first_texts, texts = (project.run(cells).texts for _ in range(2))
    assert texts[1] == texts[2] != first_texts[2]


def test_function_of_a_dependent_map_is_uploaded_before_its_inputs_are_saved(cluster, tmp_path):
    @recell.task(cache=False)
    def wait_for_file(path, value):
        while not os.path.exists(path):
            time.sleep(0.01)
        return value

    @recell.task
    def double_value(value):
        return 2 * value

    path = tmp_path / "released"
    with get_session().submitter.record_tasks():
        try:
            refs = double_value.map(wait_for_file.map([str(path)] * 2, [1, 2]))
            ((batch, _),) = refs.segments
            wait_until(lambda: batch.upload and batch.upload.done())
        finally:
            path.touch()
        assert refs.result() == [2, 4]
