"""Notebook files as people and other tools save them."""

import json

import pytest

from recell.formats.errors import InvalidInputError
from recell.notebook.document import read_document
from tests.support.notebooks import Project, build_notebook

SOURCES = ["text = '''é\nß'''", "print(len(text))"]


def build_version_3(sources):
    cells = [
        {"cell_type": "code", "input": source, "language": "python", "outputs": [], "metadata": {}}
        for source in sources
    ]
    return {"worksheets": [{"cells": cells}], "metadata": {"name": ""}, "nbformat": 3, "nbformat_minor": 0}


def add_other_cells(notebook):
    other_cells = [{"cell_type": kind, "source": "1 / 0"} for kind in ("raw", "markdown")]
    return notebook | {"cells": other_cells + notebook["cells"], "nbformat_minor": 5}


CLEAN_TEXT = json.dumps(build_notebook(SOURCES), indent=1, ensure_ascii=False)
VARIANTS = {
    "byte_order_mark": CLEAN_TEXT.encode("utf-8-sig"),
    "utf_16": CLEAN_TEXT.encode("utf-16"),
    "crlf_file": CLEAN_TEXT.replace("\n", "\r\n").encode(),
    "crlf_sources": CLEAN_TEXT.replace("\\n", "\\r\\n").encode(),
    "line_lists": json.dumps(build_notebook([source.splitlines(True) for source in SOURCES])).encode(),
    "version_3": json.dumps(build_version_3(SOURCES)).encode(),
    "raw_cells_without_ids": json.dumps(add_other_cells(build_notebook(SOURCES))).encode(),
}


@pytest.mark.parametrize("variant", VARIANTS)
def test_variant_has_the_sources_of_the_clean_file(tmp_path, variant):
    path = tmp_path / "analysis.ipynb"
    path.write_bytes(VARIANTS[variant])
    assert read_document(str(path)).sources == SOURCES


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (b"", "invalid JSON"),
        (b"\x89PNG\xff", "decode"),
        (b"[]", "nbformat"),
        (b"[" * 100_000, "recursion|Stack overflow"),
        (b'{"nbformat": 5}', "newer"),
        (b'{"nbformat": 4}', "cells"),
        (b'{"nbformat": 3}', "conversion"),
        (b'{"nbformat": 4, "cells": [{"cell_type": "code", "source": 1}]}', "cell 1"),
        (b'{"nbformat": 4, "cells": [], "metadata": {"kernelspec": {"language": "R"}}}', "only Python"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_malformed_file_is_refused_with_its_cause(tmp_path, content, cause):
    path = tmp_path / "analysis.ipynb"
    path.write_bytes(content)
    with pytest.raises(InvalidInputError, match=f"not a valid notebook: .*{cause}"):
        read_document(str(path))


def test_path_with_spaces_and_accents_shares_results(cluster, tmp_path):
    project = Project(tmp_path)
    project.write_file("données 1.txt", "data")
    project.check(["print(open('données 1.txt').read())"])
    project.copy_for_colleague("étude d'été").check(executed=[])
    assert "No such file" in project.run_command("run", "absent.ipynb", exit_code=2).stderr
