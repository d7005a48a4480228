"""The shape of a name is selected by every pattern that selects the name."""

import fnmatch
import os
import random

import msgspec
import pytest

from recell.formats.assumptions import FileLayout, PartialDirectory
from recell.tracing.observations.unused_entries import count_shapes, select_shapes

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
