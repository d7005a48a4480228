"""A project's copy uses its own files where a local module derives their paths from `__file__`."""

import shutil

import pytest

from tests.support.notebooks import Project

PATH_SOURCE = "DATA = Path(__file__).parent.parent / 'data'"


@pytest.mark.parametrize(
    ("definition", "statement", "expression"),
    [
        (PATH_SOURCE, "from paths import DATA", "DATA"),
        (PATH_SOURCE, "import paths", "paths.DATA"),
        (
            "DATA = str(Path(__file__).resolve().parents[1] / 'data')",
            "from paths import DATA",
            "DATA",
        ),
        (
            "def get_root(): return Path(__file__).parents[1]",
            "import paths\nroot = paths.get_root()",
            "root / 'data'",
        ),
    ],
    ids=["variable", "attribute", "string", "function"],
)
@pytest.mark.parametrize("is_task", [False, True], ids=["cell", "task"])
def test_copy_uses_its_own_files_above_the_notebook(
    cluster, tmp_path, definition, statement, expression, is_task
):
    original = Project(tmp_path, "original/notebooks")
    original.write_file("paths.py", f"from pathlib import Path\n{definition}")
    original.write_file("../data/in.txt", "original")
    call = "recell.task(copy_text).submit().result()" if is_task else "copy_text()"
    cells = [
        f"import recell\nfrom pathlib import Path\n{statement}",
        f"def copy_text():\n    text = Path({expression}, 'in.txt').read_text()\n"
        f"    Path({expression}, 'out.txt').write_text(text)\n    return text\nprint({call})",
    ]
    original.run(cells)
    assert original.run().executed == []
    shutil.copytree(tmp_path / "original", tmp_path / "copy", ignore=shutil.ignore_patterns("notebooks"))
    copy = original.copy_for_colleague("copy/notebooks")
    copy.write_file("../data/in.txt", "copy")
    assert copy.run().texts[-1] == "copy\n"
    assert (tmp_path / "original/data/out.txt").read_text() == "original"


@pytest.mark.parametrize("directory_name", ["copy/notebooks", "home/copy/notebooks"])
def test_copy_reuses_work_on_a_configured_path_above_the_notebook(cluster, tmp_path, directory_name):
    original = Project(tmp_path, "original/notebooks")
    original.write_file("directory.txt", str(original.write_file("../../data/in.txt", "a").resolve().parent))
    original.write_file(
        "paths.py",
        "from pathlib import Path\nDATA = Path(Path(__file__).with_name('directory.txt').read_text())",
    )
    original.run(["from paths import DATA", "print((DATA / 'in.txt').read_text())"])
    assert original.copy_for_colleague(directory_name).run().executed == []


@pytest.mark.parametrize("statement", ["from paths import DATA", "import paths"])
def test_copy_creates_its_own_directory_above_the_notebook(cluster, tmp_path, statement):
    original = Project(tmp_path, "original/notebooks")
    original.write_file("paths.py", f"from pathlib import Path\n{PATH_SOURCE}")
    data = "DATA" if "DATA" in statement else "paths.DATA"
    original.run([statement, f"{data}.mkdir(exist_ok=True)\n({data} / 'out.txt').write_text('a')"])
    original.copy_for_colleague("copy/notebooks").run()
    assert (tmp_path / "copy/data/out.txt").exists(), "the copy has no output"
