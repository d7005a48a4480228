"""An imported cell leaves the modes and links that its calls would."""

import os

import pytest

from tests.bundle.test_assumed_inputs import share_notebook


def test_imported_hard_link_shares_its_inode(author, partner):
    cells = ["import os, pathlib\npathlib.Path('out').write_text('1')\nos.link('out', 'link')"]
    author.run(cells)
    share_notebook(author, partner)
    partner.run(cells)
    assert (partner.directory / "link").samefile(partner.directory / "out")


def test_imported_copy_gets_the_present_mode_of_its_source(author, partner):
    cells = ["import shutil\nshutil.copy('source', 'out');"]
    author.write_file("source", "1").chmod(0o644)
    author.run(cells)
    share_notebook(author, partner, "--with-inputs")
    (partner.directory / "source").chmod(0o600)
    (partner.directory / "out").unlink(missing_ok=True)
    partner.run(cells)
    assert (partner.directory / "out").stat().st_mode & 0o777 == 0o600
    assert partner.run(cells).executed == []


@pytest.mark.parametrize("mode", [0o444, 0o600, 0o664, 0o755], ids=oct)
def test_mode_that_the_extraction_changes_reruns_no_copy(author, partner, mode):
    author.write_file("source", "1").chmod(mode)
    author.run(["import shutil\nshutil.copy('source', 'out');"])
    share_notebook(author, partner, "--with-inputs")
    assert partner.run().executed == []


def test_hard_link_is_restored_as_a_copy_without_the_inputs(author, partner):
    author.write_file("source", "1")
    author.run(["import os, shutil\nshutil.copy('source', 'out')\nos.link('out', 'link')"])
    share_notebook(author, partner)
    assert (partner.run().executed, (partner.directory / "link").read_text()) == ([], "1")
    assert not (partner.directory / "link").samefile(partner.directory / "out")


def share_link(author, partner, target, suffix=""):
    author.write_file("v2/mean.txt", "1")
    (author.directory / "latest").symlink_to(target)
    cells = [f"import os\nprint(open('latest{suffix}').read(), open('v2/mean.txt').read())"]
    author.run(cells)
    share_notebook(author, partner, "--with-inputs")
    return [*cells, "print(os.path.relpath(os.path.realpath('latest')))"]


def test_included_link_to_an_included_input_stays_a_link(author, partner):
    cells = share_link(author, partner, "v2/mean.txt")
    partner.run_command("import", author.root / "bundle", "--name", partner.name, "-o", partner.directory)
    result = partner.run(cells)
    assert (result.executed, result.texts[-1]) == ([2], "v2/mean.txt\n")


@pytest.mark.parametrize(
    "source",
    [
        "os.path.realpath('latest')",
        "os.path.islink('latest')",
        "recell.task(lambda: os.path.realpath('latest')).submit().result()",
    ],
)
def test_work_that_examines_the_copy_of_a_link_fails(author, partner, source):
    reader, _ = share_link(author, partner, "v2", "/mean.txt")
    assert partner.run([reader, "print(open('latest/mean.txt').read())"]).executed == [2]
    result = partner.run([reader, f"import recell\n{source}"], exit_code=1)
    assert "latest, a copy of what is a symbolic link" in result.process.stderr


def test_imported_copy_of_a_read_only_source_keeps_the_authors_mode(author, partner):
    author.write_file("source", "1").chmod(0o644)
    author.run(["import shutil\nshutil.copy('source', 'out');"])
    share_notebook(author, partner, "--with-inputs")
    (partner.directory / "source").chmod(0o444)
    partner.run()
    assert (partner.directory / "out").stat().st_mode & 0o777 == 0o644


def share_deliveries(author, partner, expression):
    for index, name in enumerate(["preliminary", "final", "corrected"]):
        os.utime(author.write_file(f"deliveries/{name}", name), (index, 1_600_000_000 + index))
    cell = "import glob, os\nprint([(open(p).read(), {}) for p in sorted(glob.glob('deliveries/*'))])"
    expected = author.run([cell.format(expression)]).texts
    share_notebook(author, partner, "--with-inputs")
    return expected


@pytest.mark.parametrize("function_name", ["getmtime", "getctime"])
def test_included_input_keeps_the_time_that_the_run_read(author, partner, function_name):
    expected = share_deliveries(author, partner, f"os.path.{function_name}(p)")
    result = partner.run()
    assert (result.executed, result.texts) == ([], expected)
    os.utime(partner.directory / "deliveries/final", (5, 5))
    assert partner.run().executed == []
    partner.environment["RECELL_ACCEPTED_INPUTS"] = "deliveries"
    assert partner.run().texts != expected


def test_included_input_keeps_a_time_that_the_run_did_not_read(author, partner):
    share_deliveries(author, partner, "None")
    assert (partner.directory / "deliveries/preliminary").stat().st_mtime == 1_600_000_000


def test_included_input_is_not_older_than_an_existing_file(author, partner):
    output_path = partner.write_file("results/mean.txt", "1")
    share_deliveries(author, partner, "os.path.getmtime(p)")
    assert (partner.directory / "deliveries/final").stat().st_mtime >= output_path.stat().st_mtime


@pytest.mark.parametrize("has_other_file", [False, True])
@pytest.mark.parametrize("call", ["select_newest()", "recell.task(select_newest).submit().result()"])
def test_work_reads_the_authors_time_of_an_included_input_or_fails(author, partner, has_other_file, call):
    if has_other_file:
        partner.write_file("notes.txt", "1")
    expected = share_deliveries(author, partner, "os.path.getmtime(p)")
    assert partner.run().texts == expected
    definition = (
        "import glob, os, recell\n"
        # The cases share a cluster, and must not share the task.
        f"select_newest = lambda _={has_other_file}: max(glob.glob('deliveries/*'), key=os.path.getmtime)"
    )
    result = partner.run([definition, f"print({call})"], exit_code=int(has_other_file))
    if has_other_file:
        assert "which is not the author's (2020-09-13" in result.process.stderr
    else:
        assert result.texts[-1] == "deliveries/corrected\n"
