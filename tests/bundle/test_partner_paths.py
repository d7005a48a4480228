"""A partner gets the directories and inputs that an edit needs, and no excluded file."""

import os

import pytest

from tests.bundle.test_assumed_inputs import share_notebook


@pytest.mark.parametrize(
    "statement",
    [
        "Path('logs/run/a.txt').write_text('a')",
        "with open('logs/run/a.txt', 'a') as file:\n    file.write('a')",
        "logging.basicConfig(filename='logs/run/a.txt', force=True)\nlogging.warning('a')",
        "logging.basicConfig(filename='logs/run/a.txt', force=True)",
        "recell.task(lambda n: Path('logs/run/a.txt').write_text(str(n))).submit(offset).result()",
        "assert not os.listdir('logs/run')",
    ],
    ids=["write", "append", "logging", "handler", "task", "listing"],
)
def test_import_creates_the_directories_that_the_run_found(author, partner, statement):
    def build_cells(offset):
        return [
            "import logging, os, recell\nfrom pathlib import Path",
            f"offset = {offset}\n{statement}",
            "logging.warning('b')",
            "print(offset)",
        ]

    (author.directory / "logs/run").mkdir(parents=True)
    for offset in (0, 1):
        author.run(build_cells(offset))
    share_notebook(author, partner)
    assert partner.run(build_cells(2)).texts[-1] == "2\n"


def test_import_creates_no_directory_that_the_run_created_or_that_has_inputs(author, partner):
    source = (
        "import os\nfrom pathlib import Path\nos.mkdir('new')\nPath('new/a.txt').write_text('a')\n"
        "Path('data/copy.bin').write_bytes(Path('data/1.bin').read_bytes())"
    )
    author.run([source])
    share_notebook(author, partner)
    assert not {"new", "data"}.intersection(os.listdir(partner.directory))


@pytest.mark.parametrize(
    ("pattern", "alias"),
    [
        ("private/a.txt", "latest.txt"),
        ("private/a.txt", "hard.txt"),
        ("private", "current/b.txt"),
        ("latest.txt", "latest.txt"),
        ("current", "current/b.txt"),
    ],
)
def test_exclusion_covers_the_other_names_of_an_input(author, partner, pattern, alias):
    os.link(author.write_file("private/a.txt", "secret a"), author.directory / "hard.txt")
    author.write_file("private/b.txt", "secret b")
    author.write_file("public.txt", "public")
    (author.directory / "latest.txt").symlink_to("private/a.txt")
    (author.directory / "current").symlink_to("private")
    author.run([f"sizes = [len(open(path).read()) for path in ('private/a.txt', {alias!r}, 'public.txt')]"])
    share_notebook(author, partner, "--with-inputs", "--exclude-file", pattern)
    assert [path.name for path in partner.directory.rglob("*.txt")] == ["public.txt"]


def test_editable_bundle_has_the_inputs_of_replayed_cells(author, partner):
    for name in "abc":
        author.write_file(f"{name}.txt", "12")
    cells = [
        "size = len(open('a.txt').read())",
        "token = open('b.txt').read()",
        "digits = (int(item) for item in open('c.txt').read())",
    ]
    author.run([*cells, "print(size + sum(digits), len(token))"])
    share_notebook(author, partner, "--editable-from=4", "--exclude-variable=token")
    assert [path.name for path in partner.directory.glob("*.txt")] == ["c.txt"]
    assert partner.run([*cells, "print(size * sum(digits))"]).texts[-1] == "6\n"
