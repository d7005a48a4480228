"""Two executions of a cell that read different variables agree on a winner in any order of requests."""

import functools
import itertools
import os

import pytest

from recell.client.session import get_session
from recell.cluster.exchanges import Step
from recell.formats.entry import Entry, EntryKind
from recell.formats.merkle import build_tree
from recell.notebook.cell_index import CellIndex, SavedCell, build_reads_tree
from recell.notebook.dependencies import resolve_reads
from recell.notebook.process.settings import ProcessSettings
from recell.notebook.records import CellRecord, Read, ReadKind
from recell.notebook.saving import cell_publication
from recell.notebook.saving.cell_publication import CellPublication
from recell.notebook.state import State

REQUEST_METHODS = ("fetch_reads_variants", "list_candidates", "publish_entries", "run_step")


@pytest.fixture
def plain_requests(monkeypatch):
    """Every save makes the requests of a contested one."""
    monkeypatch.setattr(cell_publication, "plan_uncontested_save", lambda *_: [])


@pytest.fixture(params=["plain requests", "exchange"])
def any_requests(request):
    if request.param == "plain requests":
        request.getfixturevalue("plain_requests")


def split_exchanges(index):
    """Send each step of a save through `index.run_step`, so that other requests can intervene."""
    save_contents = index.save_contents

    def run_steps(cell, steps, next_cell):
        if steps == [Step()]:
            return save_contents(cell, steps, None)
        return len(list(itertools.takewhile(lambda step: index.run_step(cell, step), steps)))

    index.save_contents, index.run_step = run_steps, lambda cell, step: save_contents(cell, [step], None)


def prepare_save(code, read_name, state):
    """Return the index and the publication of an execution of `code` that read the setting `read_name`."""
    session = get_session()
    index = CellIndex(session)
    index.find_cell(code, state)
    split_exchanges(index)
    record = CellRecord(code, resolve_reads(state, [Read(ReadKind.SETTING, read_name)]))
    tree = build_tree(record.encode())
    cell = SavedCell(record, Entry(b"", tree.content), unsaved_trees=[tree, build_reads_tree(record)])
    return index, CellPublication(session, index, ProcessSettings(session.directory), cell, None)


@pytest.mark.parametrize("request_count", range(7))
@pytest.mark.parametrize("names", [("left", "right"), ("right", "left")])
def test_both_executions_and_later_lookups_have_one_winner(
    cluster, any_requests, monkeypatch, names, request_count
):
    code, state, winners, requests = os.urandom(32), State(), [], []
    prepare_save(code, "left", State(settings={"left": b"other"}))[1].save_cell()
    (index, delayed), (_, rival) = (prepare_save(code, name, state) for name in names)

    def delay_request(method):
        def send_request(*arguments):
            if len(requests) == request_count:
                winners.append(rival.save_cell())
            requests.append(method)
            return method(*arguments)

        return send_request

    for name in REQUEST_METHODS:
        monkeypatch.setattr(index, name, delay_request(getattr(index, name)))
    winners.append(delayed.save_cell())
    if len(winners) == 1:
        winners.append(rival.save_cell())
    winners.append(CellIndex(get_session()).find_cell(code, state))
    assert len({winner.entry for winner in winners}) == 1


def test_lookup_during_a_race_restores_only_the_winner(cluster, plain_requests, monkeypatch):
    def list_restored_entries(names):
        code, state, cells = os.urandom(32), State(), []
        prepare_save(code, "left", State(settings={"left": b"other"}))[1].save_cell()
        (index, delayed), (_, rival) = (prepare_save(code, name, state) for name in names)
        publish_entries = index.publish_entries

        def publish_after_rival(*arguments):
            if not cells:
                cells.append(rival.save_cell())
            result = publish_entries(*arguments)
            cells.append(CellIndex(get_session()).find_cell(code, state))
            return result

        monkeypatch.setattr(index, "publish_entries", publish_after_rival)
        cells.append(delayed.save_cell())
        return [cell.entry for cell in cells]

    for names in (("left", "right"), ("right", "left")):
        assert len(set(list_restored_entries(names))) == 1


def test_lookup_before_the_verdict_restores_the_winner(cluster, plain_requests, monkeypatch):
    """The lookup sees only the later entry, and the rival arrives before that entry's owner looks for it."""
    code, state, cells = os.urandom(32), State(), []
    prepare_save(code, "left", State(settings={"left": b"other"}))[1].save_cell()
    (index, delayed), (rival_index, rival) = (prepare_save(code, name, state) for name in ("right", "left"))
    # The rival's check before its own publication precedes the later entry.
    rival_index.list_candidates = lambda *_: vars(rival_index).pop("list_candidates") and []
    publish_entries, list_candidates = index.publish_entries, index.list_candidates

    def publish_before_lookup(*arguments):
        result = publish_entries(*arguments)
        cells.append(CellIndex(get_session()).find_cell(code, state))
        monkeypatch.setattr(index, "list_candidates", list_after_rival)
        return result

    def list_after_rival(*arguments):
        if len(cells) == 1:
            cells.append(rival.save_cell())
        return list_candidates(*arguments)

    monkeypatch.setattr(index, "publish_entries", publish_before_lookup)
    cells.append(delayed.save_cell())
    cells.append(CellIndex(get_session()).find_cell(code, state))
    assert len(cells) == 4 and len({cell.entry for cell in cells}) == 1


def prepare_race(names):
    """Return a source, a state and one save for each of `names`, which is also the order of the read sets."""
    code, state = os.urandom(32), State()
    for name in dict.fromkeys(names):
        prepare_save(code, name, State(settings={name: b"other"}))[1].save_cell()
    return code, state, [prepare_save(code, name, state) for name in names]


@pytest.mark.parametrize("names", [("left", "right", "right"), ("left", "right", "third")])
@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
@pytest.mark.parametrize("request_counts", [(2, 3), (3, 2), (3, 3), (2, 4), (2, 5)])
def test_three_executions_have_one_winner(cluster, any_requests, monkeypatch, names, order, request_counts):
    """The second save runs inside the first, and the third inside the second or else inside the first."""
    for host_position in (0, 1):
        code, state, saves = prepare_race(names)
        saves, winners = [saves[position] for position in order], {}
        triggers = {(0, request_counts[0]): 1, (host_position, request_counts[1] + 1 - host_position): 2}
        for position, (index, _) in enumerate(saves):
            counter = itertools.count()
            for name in REQUEST_METHODS:
                arguments = (getattr(index, name), position, counter, triggers, saves, winners)
                monkeypatch.setattr(index, name, functools.partial(send_after_save, *arguments))
        for position, (_, publication) in enumerate(saves):
            if position not in winners:
                winners[position] = publication.save_cell()
        restored = CellIndex(get_session()).find_cell(code, state)
        assert {winner.entry for winner in winners.values()} == {restored.entry}


@pytest.mark.parametrize("names", [("left", "right"), ("right", "left"), ("right", "right")])
def test_lookup_between_the_steps_of_an_exchange_restores_only_the_winner(cluster, names):
    def list_winners(rival_position, lookup_position):
        code, state, [(index, delayed), (_, rival)] = prepare_race(names)
        cells, run_step, counter = [], index.run_step, itertools.count()

        def run_after_others(cell, step):
            if (position := next(counter)) == lookup_position:
                cells.append(CellIndex(get_session()).find_cell(code, state))
            if position == rival_position:
                cells.append(rival.save_cell())
            return run_step(cell, step)

        index.run_step = run_after_others
        cells += [delayed.save_cell(), rival.save_cell(), CellIndex(get_session()).find_cell(code, state)]
        return {cell.entry for cell in cells if isinstance(cell, SavedCell)}

    for positions in itertools.product(range(4), repeat=2):
        assert len(list_winners(*positions)) == 1


def send_after_save(method, position, counter, triggers, saves, winners, *arguments):
    if (other := triggers.get((position, next(counter)))) is not None:
        winners[other] = saves[other][1].save_cell()
    return method(*arguments)


def test_lookup_request_that_spans_two_saves_restores_the_winner(cluster, plain_requests, monkeypatch):
    """The request reads the read sets before both saves, and the entries before the loser withdraws."""
    code, state, [(loser_index, loser)] = prepare_race(["left"])
    (_, winner), reader, cells = prepare_save(code, "right", state), CellIndex(get_session()), []
    publish_entries, lookup_entries = loser_index.publish_entries, reader._lookup_entries
    reader.prefetch_read_sets([code])
    outdated_reads = lookup_entries([(EntryKind.CELL_READS, code)])

    def return_outdated_reads(*arguments):
        monkeypatch.setattr(reader, "_lookup_entries", lookup_entries)
        return outdated_reads + lookup_entries(*arguments)[1:]

    def publish_after_winner(*arguments):
        cells.append(winner.save_cell())
        result = publish_entries(*arguments)
        cells.append(reader.find_cell(code, state))
        return result

    monkeypatch.setattr(reader, "_lookup_entries", return_outdated_reads)
    monkeypatch.setattr(loser_index, "publish_entries", publish_after_winner)
    cells.append(loser.save_cell())
    assert len(cells) == 3 and len({cell.entry for cell in cells}) == 1
