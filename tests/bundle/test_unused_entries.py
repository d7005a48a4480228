"""The shape of a name is selected by every pattern that selects the name."""

import fnmatch
import random

import pytest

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
