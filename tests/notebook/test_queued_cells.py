"""Cells that reach a kernel together share their lookups, and each still sees all that preceded it."""

import os

import pytest

from tests.notebook.test_jupyter_kernel import open_kernel
from tests.support.notebooks import Project

BLOCKER = "__import__('time').sleep(0.5)"
COUNT_SEARCHES = """
def count_searches(confirmer=__import__("recell.client.session").client.session.get_session().confirmer):
    def find_cells(search, find=confirmer.find_cells):
        confirmer.search_count += 1
        return find(search)
    confirmer.search_count, confirmer.find_cells = 0, find_cells
count_searches()
del count_searches
"""
SEARCH_COUNT = "__import__('recell.client.session').client.session.get_session().confirmer.search_count"
INTERRUPT_BEFORE_SECOND_CELL = """
def add_interrupt(kernel=get_ipython().kernel):
    def publish_input(code, *arguments, publish=kernel._publish_execute_input):
        publish(code, *arguments)
        if code == "value = 2":
            __import__("signal").raise_signal(2)
    kernel._publish_execute_input = publish_input
add_interrupt()
del add_interrupt
"""


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


def send_cells(kernel, cells):
    """Return the executions of `cells`, all of which arrive before the first begins."""
    kernel.client.execute(BLOCKER, silent=True)
    request_ids = [kernel.send_cell(cell, f"id{index}") for index, cell in enumerate(cells)]
    return list(map(kernel.collect_execution, request_ids))


def test_queued_cells_share_one_search_or_that_of_the_last_save(project):
    cells = [f"value_0 = {os.urandom(8)!r}", *(f"value_{index + 1} = value_{index}" for index in range(5))]
    for expected_status in ("executed", "restored"):
        with open_kernel(project) as kernel:
            kernel.execute_cell("%recell status")
            kernel.client.execute(COUNT_SEARCHES, silent=True, reply=True)
            assert {item.status for item in send_cells(kernel, cells)} == {expected_status}
            reply = kernel.client.execute("", silent=True, user_expressions={"n": SEARCH_COUNT}, reply=True)
            assert reply["content"]["user_expressions"]["n"]["data"]["text/plain"] == "1"


def test_queued_cell_is_not_restored_after_a_forced_cell_replaced_its_task(project):
    cells = [
        f"import os, recell\n@recell.task\ndef draw(seed={os.urandom(8)!r}): return os.urandom(8)",
        "%%recell force\nprint(draw.submit().result())",
        "print(draw.submit().result(), end='\\n')",
    ]
    with open_kernel(project) as kernel:
        first_texts, texts = ([item.text for item in send_cells(kernel, cells)] for _ in range(2))
    assert texts[1] == texts[2] != first_texts[2]


def test_queued_cell_sees_the_file_that_an_earlier_request_changed(project):
    project.write_file("level.txt", "1")
    cells = [f"seed = {os.urandom(8)!r}", "label = 'level'", "print(open('level.txt').read(), seed and '')"]
    with open_kernel(project) as kernel:
        send_cells(kernel, cells)
        cells[1] = "open('level.txt', 'w').write('2');"
        assert send_cells(kernel, cells)[-1].text == "2 \n"


def test_queued_cell_sees_what_a_silent_request_before_it_discarded(project):
    cells = [f"seed = {os.urandom(8)!r}", "label = 'seed'", "print(seed)"]
    sequence = "get_ipython().kernel.get_interactive_engine().sequence"
    with open_kernel(project) as kernel:
        send_cells(kernel, cells)
        kernel.client.execute(BLOCKER, silent=True)
        for index in (0, 1):
            kernel.send_cell(cells[index], f"id{index}")
        kernel.client.execute(f"{sequence}.index.discard_cell({sequence}.steps[2].cell)", silent=True)
        assert kernel.execute_cell(cells[2], "id2").status == "executed"


def test_no_answer_outlives_the_queued_cells(project):
    cells = [f"seed = {os.urandom(8)!r}", "print(seed)"]
    sequence = "get_ipython().kernel.get_interactive_engine().sequence"
    with open_kernel(project) as kernel:
        for _ in range(2):
            send_cells(kernel, cells)
        kernel.client.execute(f"{sequence}.index.discard_cell({sequence}.steps[0].cell)", silent=True)
        lookup = f"{sequence}.index.find_cell({sequence}.steps[0].cell.record.code, {sequence}.initial_state)"
        expressions = {"type": f"type({lookup}).__name__"}
        reply = kernel.client.execute("", silent=True, user_expressions=expressions, reply=True)
        assert reply["content"]["user_expressions"]["type"]["data"]["text/plain"] == "'Miss'"


def test_interrupt_between_two_queued_cells_fails_the_second(project):
    with open_kernel(project) as kernel:
        kernel.client.execute(INTERRUPT_BEFORE_SECOND_CELL, silent=True, reply=True)
        replies = [item.reply for item in send_cells(kernel, ["value = 1", "value = 2", "print(value)"])]
    assert [(item["status"], item.get("ename")) for item in replies] == [
        ("ok", None),
        ("error", "KeyboardInterrupt"),
        ("ok", None),
    ]
