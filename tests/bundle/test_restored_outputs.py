"""A partner without the inputs repeats a run whose cell found its own output absent."""

import pytest

from tests.bundle.test_assumed_inputs import share_notebook

# The second statement keeps the test from being a plain directory guard, which is no input.
CELLS = [
    "import os, pathlib",
    "if not os.path.exists('output'):\n    os.makedirs('output')\n    pass\n"
    "pathlib.Path('output/copy').write_text(pathlib.Path('source').read_text());",
    "print(pathlib.Path('output/copy').read_text())",
]


def restore_import(author, partner, cells=CELLS):
    author.write_file("source", "12")
    author.run(cells)
    share_notebook(author, partner)
    assert partner.run().executed == []


def test_restored_output_does_not_invalidate_its_cell(author, partner):
    restore_import(author, partner)
    assert partner.run().executed == []
    result = partner.run([*CELLS[:2], CELLS[2] + "\nprint(1)"])
    assert (result.executed, result.texts[-1]) == ([3], "12\n1\n")


@pytest.mark.parametrize("name", ["output/copy", "output/other"])
def test_changed_output_directory_invalidates_the_cell(author, partner, name):
    restore_import(author, partner)
    path = partner.write_file(name, "13")
    partner.run(exit_code=1)
    assert path.read_text() == "13"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cell might clear an existing directory")
def test_output_of_a_later_cell_does_not_invalidate_the_guard(author, partner):
    restore_import(author, partner, [*CELLS, "pathlib.Path('output/later').write_text('1');"])
    assert partner.run().executed == []


def test_output_of_a_later_cell_does_not_invalidate_a_plain_guard(author, partner):
    cells = [cell.replace("    pass\n", "") for cell in CELLS]
    restore_import(author, partner, [*cells, "pathlib.Path('output/later').write_text('1');"])
    assert partner.run().executed == []
