"""An unserializable value shares every variable that it references, however large or deep it is."""

import pytest

from tests.support.notebooks import Project

# Each has an expression that wraps `limits`, and one that finds it again in `box`.
WRAPPERS = {
    "deep": ("[" * 40 + "limits" + "]" * 40, "box" + "[0]" * 40),
    "wide": ("[[limits if index == 210_000 else 0] for index in range(420_000)]", "box[210_000][0]"),
    "object array": ("np.array([None, limits], object)", "box[1]"),
    "masked array": ("np.ma.array([None, limits], dtype=object)", "box[1]"),
    "record array": ("np.array([(1, limits)], 'i8, O')", "box[0][1]"),
}


@pytest.mark.parametrize("kind", WRAPPERS)
def test_edit_of_a_referenced_variable_reaches_the_reader_of_an_unsaved_value(kind, cluster, tmp_path):
    wrapper, access = WRAPPERS[kind]
    project = Project(tmp_path)
    for threshold in (400, 300):
        cells = [
            "import threading, numpy as np",
            f"limits = {{}}\nholder = [threading.Lock(), {wrapper}]",
            f"limits['threshold'] = {threshold}",
            f"print({access.replace('box', 'holder[1]')}['threshold'])",
        ]
        assert project.run(cells).texts[3] == f"{threshold}\n"
