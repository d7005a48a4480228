"""A bundle with inputs lets a partner edit work that lists their directory."""

import pytest

from tests.bundle.test_assumed_inputs import ABSENT_INPUT, share_notebook

READ_INPUTS = (
    "sum(len(open(f'data/{name}', 'rb').read(1)) for name in os.listdir('data') if name.endswith('.bin'))"
)


def build_cells(expression):
    return ["import glob, os, pathlib, recell, subprocess", f"count = {READ_INPUTS}", f"print({expression})"]


@pytest.fixture
def shared_notebook(author, partner):
    author.write_file("data/README", "text")
    author.write_file("data/old/notes", "text")
    author.run(build_cells("count"))
    share_notebook(author, partner, "--with-inputs")
    assert not (partner.directory / "data/README").exists()


def test_partner_edits_work_that_lists_an_unread_file(shared_notebook, author, partner):
    listings = [
        READ_INPUTS,
        "sorted(os.listdir('data'))",
        "sorted(glob.glob('data/*'))",
        "sorted(glob.glob('data/*.bin'))",
        "sorted(path.name for path in pathlib.Path('data').glob('R*'))",
        "sorted((item.name, item.is_file(), item.is_dir()) for item in os.scandir('data'))",
        "subprocess.check_output(['ls', 'data'])",
        "recell.task(lambda: COUNT('task') and sorted(os.listdir('data'))).submit().result()",
    ]
    cells = build_cells(", ".join(listings))
    result = partner.run(cells)
    assert (result.texts, result.executed) == (author.run(cells).texts, [3])
    assert partner.run().executed == []


@pytest.mark.parametrize(
    "expression",
    [
        "sum(os.path.isfile(path) for path in glob.glob('data/*'))",
        "sum(len(names) for _, _, names in os.walk('data'))",
    ],
)
def test_work_that_examines_an_unread_entry_fails(shared_notebook, partner, expression):
    assert ABSENT_INPUT in partner.run(build_cells(expression), exit_code=1).process.stderr


def test_listing_with_assumed_entries_is_not_reused_without_the_import(shared_notebook, partner):
    cells = build_cells("len(os.listdir('data'))")
    assert partner.run(cells).texts[-1] == "8\n"
    assert partner.copy_for_colleague().run(cells).texts[-1] == "6\n"


def test_partner_misses_no_included_chunk(author, partner, bundle_path):
    creation = "import numpy, zarr; zarr.create_array('tas.zarr', data=numpy.ones(4), chunks=(1,))"
    author.run_python("-c", creation)
    reader = "import zarr\nprint(zarr.open_array('tas.zarr', mode='r')[:{}].sum())"
    author.run([reader.format(1)])
    author.run_command("export", author.name, bundle_path, "--with-inputs")
    partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
    (partner.directory / "tas.zarr/c/3").unlink()
    assert "tas.zarr/c/3" in partner.run([reader.format(4)], exit_code=1).process.stderr
