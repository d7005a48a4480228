"""For generated notebooks and export options, a partner gets the author's answer or an error with a path.

Each reader below tolerates absent files, so it gives another answer if a bundle's gap goes unnoticed.
"""

import os
import random
import re

import pytest

SEED_COUNT = int(os.environ.get("RECELL_TEST_PARTNER_SEEDS", "12"))
DEFINITIONS = """
import glob, os, pathlib, recell
def read(path): return int(pathlib.Path(path).read_text()) if os.path.exists(path) else 0
def add(pattern): return sum(map(read, glob.glob(pattern)))
def add_and_log(pattern):
    with open('progress.log', 'a') as log: log.write('.')
    return add(pattern)
def write(path, value): pathlib.Path(path).write_text(str(value))
"""
INPUT_NAMES = ["in/tas_1990.csv", "in/tas_1991.csv", "in/tas_2000.csv", "in/old/tas_1980.csv", "offset.txt"]
# A cell that writes, and a pattern for its file.
WRITERS = [
    ("write('in/avg_1990.csv', add('in/tas_199*.csv'))", "in/avg_*.csv"),
    ("if not os.path.exists('mean.txt'): write('mean.txt', read('offset.txt') + 7)", "mean.txt"),
    ("recell.task(write).submit('in/old/sum.txt', read('offset.txt') + 9).result()", "in/old/sum.txt"),
    ("write('offset.txt', read('in/tas_1990.csv') * 0 + 16)", "offset.txt"),
]
READERS = [
    "add({!r})",
    "recell.task(add).submit({!r}).result()",
    "recell.task(add_and_log).submit({!r}).result()",
    "recell.task(add, cache=False).submit({!r}).result()",
]
PATTERNS = ["in/tas_199*.csv", "in/tas_1991.csv", "offset.txt"]
WIDER_PATTERNS = ["in/tas_*.csv", "in/*.csv", "in/*/*.csv", "in/tas_2000.csv"]
OPTIONS = [[], ["--thin"], ["--with-inputs"], ["--editable-from=4"], ["--thin", "--editable-from=3"]]


def compare_partner_run(author, partner, cells):
    """Return whether the partner's run succeeded."""
    reference = author.copy_for_colleague(os.urandom(4).hex())
    reference.write_notebook(cells)
    expected = reference.run_reference()
    partner.write_notebook(cells)
    process = partner.run_command("run", partner.notebook_path, "--name", partner.name, exit_code=None)
    if process.returncode:
        assert re.search(r"it (depends on|lists|looks for) \S*/partner/", process.stderr), process.stderr
    else:
        assert re.findall("RESULT.*", process.stdout) == re.findall("RESULT.*", "".join(expected)), cells
    return not process.returncode


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_partner_gets_the_authors_answer_or_an_error(author, partner, bundle_path, seed):
    generator = random.Random(seed)
    for index, name in enumerate(INPUT_NAMES):
        author.write_file(name, str(2**index))
    writer, output_pattern = WRITERS[seed % len(WRITERS)]
    first_pattern, second_pattern = (
        generator.choice(PATTERNS),
        generator.choice([output_pattern] * 2 + PATTERNS),
    )
    first_reader, second_reader = generator.choices(READERS, k=2)

    def build_cells(thresholds=(0, 0), pattern=second_pattern):
        return [
            f"{DEFINITIONS}\nos.environ['RUN'] = '{author.name}'",
            f"print('RESULT', {thresholds[0]} + {first_reader.format(first_pattern)})",
            writer,
            f"print('RESULT', {thresholds[1]} + {second_reader.format(pattern)})",
        ]

    for _ in range(generator.randint(1, 2)):
        author.run(build_cells())
    options = generator.choice(OPTIONS)
    exclusions = generator.choice([[], [], [f"--exclude-file={output_pattern}"]])
    author.run_command("export", author.name, bundle_path, *options, *exclusions)
    partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
    edits = [build_cells((1, 0)), build_cells((0, 1)), build_cells(pattern=generator.choice(WIDER_PATTERNS))]
    generator.shuffle(edits)
    edits.insert(generator.randrange(2), None)
    for cells in edits:
        is_successful = compare_partner_run(author, partner, cells or build_cells())
        assert is_successful or cells or exclusions or options != ["--with-inputs"]
