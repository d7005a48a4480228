"""The shape of a name is selected by every pattern that selects the name."""

import fnmatch
import os
import random

import msgspec
import pytest

from recell.formats.assumptions import FileLayout, PartialDirectory
from recell.tracing.observations.unused_entries import count_shapes, select_shapes
from tests.bundle.test_assumed_inputs import share_notebook

CHARACTERS = "abZ019_-.!^]é٣"
TOKENS = [*CHARACTERS, *"***??[", "[a-c]", "[0-5]", "[!0-9]", "[]a]", "[-1]", "[^a]", "[_-a]", "[é]", "[[]"]


def test_no_pattern_misses_the_shape_of_a_name_that_it_selects():
    generator, match_count = random.Random(0), 0
    names = ["".join(generator.choices(CHARACTERS, k=generator.randint(1, 4))) for _ in range(300)]
    for _ in range(2000):
        pattern = "".join(generator.choices(TOKENS, k=generator.randint(1, 4)))
        shapes = list(count_shapes(fnmatch.filter(names, pattern)))
        assert select_shapes(shapes, pattern) == shapes, pattern
        match_count += bool(shapes)
    assert match_count > 500


@pytest.mark.parametrize("pattern", ["*_30.*", "[0-9]*", "*ssp5*", "*.nc", "map_*"])
def test_documents_are_not_selected_by_patterns_of_data(pattern):
    assert select_shapes(count_shapes(["README.md", "LICENSE", "docs", "requirements.txt"]), pattern) == []


def test_no_pattern_misses_an_entry_that_release_0_3_0_described():
    generator, match_count = random.Random(0), 0
    for _ in range(20_000):
        name = "a" + "".join(generator.choices(CHARACTERS, k=generator.randint(0, 3)))
        pattern = "".join(generator.choices(TOKENS, k=generator.randint(1, 4)))
        length = generator.randint(0, len(name))
        excluded = CHARACTERS.replace(name[length : length + 1], "")
        entries = PartialDirectory("./", name[:length], excluded, os.path.splitext(name)[1])
        if fnmatch.fnmatchcase(name, pattern):
            assert entries.may_match(pattern), (name, pattern)
            match_count += 1
    assert match_count > 500


@pytest.mark.parametrize("pattern", ["*_30.png", "hot_30*"])
def test_readme_in_a_bundle_of_release_0_3_0_is_not_selected_by_patterns_of_outputs(pattern):
    saved = msgspec.msgpack.encode({"unused_entries": [["./", "", "dh", ".md", False, False]]})
    (entries,) = msgspec.msgpack.decode(saved, type=FileLayout).partial_directories
    assert not entries.may_match(pattern)


@pytest.mark.parametrize(
    ("prefix", "entry_type", "name", "expected"),
    [
        ("tas_2", ".nc", "tas_2000.nc", True),
        ("tas_2", ".nc", "tas_2000", False),
        ("", "/", "matplotlibrc", False),
    ],
)
def test_probe_fits_an_entry_that_release_0_3_0_described(prefix, entry_type, name, expected):
    assert PartialDirectory("./", prefix, "", entry_type).may_have_name(name) == expected


def test_probe_for_an_unused_entry_fails_until_it_is_provided_or_accepted(author, partner):
    def build_cells(source):
        return ["import os, recell\nopen('years/1990.txt').read(), os.path.exists('years/1980.txt');", source]

    for name in ("years/1990.txt", "years/2000.txt", "years/old/1900.txt", "README.md"):
        author.write_file(name, "1")
    author.run(build_cells("print(1)"))
    share_notebook(author, partner, "--with-inputs")
    assert partner.run().executed == []
    probe = "print(os.path.exists('years/2000.txt'))"
    for source in (
        "print(os.path.exists('years/old/1900.txt'))",
        "print(recell.task(lambda: os.path.isfile('years/2000.txt')).submit().result())",
        probe,
    ):
        assert "did not use" in partner.run(build_cells(source), exit_code=1).process.stderr
    partner.environment["RECELL_ACCEPTED_INPUTS"] = "years"
    assert partner.run().texts[-1] == "False\n"
    del partner.environment["RECELL_ACCEPTED_INPUTS"]
    partner.run(exit_code=1)
    other_probes = "print(any(map(os.path.exists, ['years/1980.txt', 'years/2000.csv', 'years/old_1'])))"
    assert partner.run(build_cells(other_probes)).texts[-1] == "False\n"
    partner.write_file("years/2000.txt", "1")
    assert partner.run(build_cells(f"{probe}\n{probe.replace('2000', '2001')}")).texts[-1] == "True\nFalse\n"


@pytest.mark.parametrize("call", ["write_map(30)", "recell.task(write_map).submit(30).result()"])
def test_guard_of_a_new_output_passes_beside_unused_entries_of_its_shape(author, partner, call):
    setup = (
        "import os, recell\ntext = open('input.csv').read()\ndef write_map(threshold):\n"
        "    if not os.path.exists('maps'):\n        os.mkdir('maps')\n"
        "    if not os.path.exists(path := f'map_{threshold}.svg'):\n        open(path, 'w').write(text)"
    )
    for name in ("input.csv", "old_10.svg", "docs/index.md"):
        author.write_file(name, "1")
    author.run([setup, "print(1)"])
    share_notebook(author, partner, "--with-inputs")
    assert partner.run([setup, f"{call}\nprint(open('map_30.svg').read())"]).texts[-1] == "1\n"


def test_probes_of_libraries_pass_beside_unused_entries_of_their_shape(author, partner):
    setup = "text = open('input.csv').read()"
    for name in ("input.csv", "util.py", "environments/base.yml"):
        author.write_file(name, "1")
    author.run([setup, "print(1)"])
    share_notebook(author, partner, "--with-inputs")
    source = "import dask.array as da, matplotlib.pyplot as plt\nplt.plot([1])\n"
    source += "print(da.ones(2).map_blocks(lambda block: block + 1).sum().compute())"
    assert partner.run([setup, source]).texts[-1].startswith("4.0")
