"""Rewriting a file changes it under all of its hard links, whether the work executes or is saved."""

import pytest

from tests.support.notebooks import Project

REWRITE = "Path('out').write_text('new')"
TEMPLATES = {
    "cell": "import os, recell\nfrom pathlib import Path\n{}",
    "task": "import os, recell\nfrom pathlib import Path\n@recell.task\ndef write_output():\n    {}\n"
    "write_output.submit().result()",
}
# The statement, the content before the second run, that of the other name after it, and the execution count.
CASES = {
    "rewrite": (REWRITE, "old", "new", 2),
    "rewrite and rename": (f"{REWRITE}; Path('a').write_text('new'); os.rename('a', 'out')", "old", "new", 2),
    "unchanged": (REWRITE, "new", "new", 1),
    "rename": ("Path('a').write_text('new'); os.rename('a', 'out')", "old", "old", 1),
    "unlink": (f"Path('out').unlink(missing_ok=True); {REWRITE}", "old", "old", 1),
}


@pytest.mark.parametrize("case", CASES)
@pytest.mark.parametrize("template", TEMPLATES)
def test_saved_write_to_a_hard_link(cluster, tmp_path, template, case):
    statement, content, expected_content, expected_count = CASES[case]
    project = Project(tmp_path)
    cells = [TEMPLATES[template].format(f"COUNT('write'); {statement}")]
    output = project.write_file("out", "first")
    project.run(cells)
    output.write_text(content)
    (other := project.directory / "other").hardlink_to(output)
    result = project.run(cells)
    assert (output.read_text(), other.read_text()) == ("new", expected_content)
    assert result.counts["write"] + 1 == expected_count


def test_input_backup_is_no_other_name(cluster, tmp_path):
    """The run keeps the removed name by a hard link to the inode of `out`."""
    project = Project(tmp_path)
    (project.directory / "other").hardlink_to(output := project.write_file("out", "old"))
    remover = "import os; open('other').read(); os.unlink('other'); print(os.stat('out').st_nlink)"
    writer = TEMPLATES["task"].format(f"COUNT('write'); {REWRITE}; raise ValueError")
    result = project.run([remover, writer], exit_code=1)
    assert result.texts[0] == "2\n" and result.counts["write"]
    assert output.read_text() == "old"  # A failed task discards only staged writes.
