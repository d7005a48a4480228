"""A partner who lacks inputs gets the author's answer or an error."""

import os
import shutil
import sys
from pathlib import Path

import pytest

from tests.support.bundles import start_saving_kernel
from tests.support.kernels import start_kernel
from tests.support.scenarios.environment_changes import install_distribution

ABSENT_INPUT = "an input of the imported notebook"


def share_notebook(author, partner, *options):
    author.run_command("export", author.name, author.root / "bundle", *options)
    partner.run_command("import", author.root / "bundle", "--name", partner.name, "-o", partner.directory)


@pytest.mark.parametrize(
    ("pattern", "options"), [("*/*.bin", []), ("data/*.bin", ["--with-inputs"])], ids=["root", "included"]
)
def test_partial_listing_is_assumed(author, partner, pattern, options):
    cells = [
        f"import glob\npaths = sorted(glob.glob({pattern!r}))[1::2]",
        "print([len(open(path, 'rb').read()) for path in paths])",
    ]
    expected = author.run(cells).texts
    share_notebook(author, partner, *options)
    partner.write_file("data/2.bin", (author.directory / "data/2.bin").read_bytes())
    result = partner.run()
    assert (result.texts, result.executed) == (expected, [])
    partner.write_file("data/new.bin", b"new")
    assert ABSENT_INPUT in partner.run(exit_code=1).process.stderr


@pytest.mark.parametrize(
    "expression",
    [
        "len(glob.glob('data/*.bin'))",
        "os.path.exists('data/1.bin')",
        "recell.task(lambda n: len(glob.glob('data/*.bin'))).submit(offset).result()",
    ],
    ids=["listing", "probe", "task"],
)
def test_work_that_misses_an_input_fails(author, partner, expression):
    def build_cells(offset):
        return ["import glob, os, recell", f"offset = {offset}", f"print(offset + {expression})"]

    author.run(build_cells(1))
    # Without the import, this is the right answer, and it is saved.
    assert partner.copy_for_colleague().run(build_cells(2)).texts[-1] == "2\n"
    share_notebook(author, partner)
    for offset in (2, 3):
        assert ABSENT_INPUT in partner.run(build_cells(offset), exit_code=1).process.stderr
    shutil.copytree(author.directory / "data", partner.directory / "data")
    partner.check(build_cells(3))


def test_kernel_fails_a_cell_that_misses_an_input(author, partner):
    author.run(["print(len(open('data/1.bin', 'rb').read()))"])
    share_notebook(author, partner)
    with start_kernel(
        partner.directory, os.environ | partner.environment | {"RECELL_NAME": partner.name}
    ) as kernel:
        reply = kernel.collect_execution(
            kernel.send_cell("import os\nos.path.exists('data/1.bin')", "a")
        ).reply
    assert (reply["status"], reply.get("ename")) == ("error", "AbsentInputError")


def test_absent_zarr_chunks_are_not_fill_values(author, partner, tmp_path):
    import zarr

    zarr.open_array(str(tmp_path / "a.zarr"), mode="w", shape=4, chunks=1, dtype="i4")[:] = 7
    opening = f"import dask.array as da\narray = da.from_zarr('{tmp_path}/a.zarr')"
    author.run([opening, "print(int(array[0]))"])
    share_notebook(author, partner)
    shutil.rmtree(tmp_path / "a.zarr")
    assert "a.zarr" in partner.run([opening, "print(int(array[3]))"], exit_code=1).process.stderr


@pytest.mark.parametrize(
    ("directory", "counts"),
    [
        ("events", (2, 1, 0, 1)),
        ("../events", (2, 1)),
        pytest.param(
            "../events", (0,), marks=pytest.mark.xfail(strict=True, reason="the output counts as an input")
        ),
    ],
)
def test_outputs_follow_the_partners_edits(author, partner, directory, counts):
    def build_cells(count):
        return [
            f"import glob, os, pathlib, shutil\ndirectory = {directory!r}",
            f"count = {count}",
            "shutil.rmtree(directory, ignore_errors=True)\nos.makedirs(directory)\n"
            "for index in range(count): pathlib.Path(f'{directory}/{index}').write_text(str(count))",
            "print([open(path).read() for path in glob.glob(directory + '/*')])",
        ]

    author.run(build_cells(1))
    share_notebook(author, partner)
    shutil.rmtree(author.directory / directory)
    assert partner.run().executed == []
    for count in counts:
        assert partner.run(build_cells(count)).texts[-1] == f"{[str(count)] * count}\n"


@pytest.mark.parametrize(
    "reader",
    [
        "glob.glob('../events/*.txt')",
        "os.path.exists('../events/hot.txt')",
        "recell.task(lambda: os.path.exists('../events/hot.txt')).submit().result()",
        "recell.task(lambda: [open(path).read() for path in glob.glob('../events/*')]).submit().result()",
    ],
)
def test_omitted_output_is_not_assumed_after_an_edit_stops_writing_it(author, partner, reader):
    def build_cells(threshold, factor):
        return [
            f"import glob, os, recell\nthreshold, factor = {threshold}, {factor}",
            "os.makedirs('../events', exist_ok=True)\n"
            "if threshold < 30: open('../events/hot.txt', 'w').write('1')",
            f"print({reader})",
            "print(factor)",
        ]

    author.run(build_cells(25, 1))
    share_notebook(author, partner)
    shutil.rmtree(author.directory / "../events")
    assert partner.run(build_cells(25, 2)).executed == [1, 4]
    assert "events/hot.txt" in partner.run(build_cells(35, 2), exit_code=1).process.stderr
    assert partner.run(build_cells(25, 2)).executed == []
    assert partner.run(build_cells(26, 2)).executed == [1, 2]


@pytest.mark.parametrize("is_one_cell", [False, True], ids=["two_cells", "one_cell"])
def test_omitted_output_of_a_task_is_assumed_only_while_that_task_is_reused(author, partner, is_one_cell):
    def build_cells(threshold, label):
        writer = f"write_event.submit({threshold}).result()\nlabel = {label}"
        reader = "print(read_events.submit().result())"
        return [definitions, f"{writer}\n{reader}"] if is_one_cell else [definitions, writer, reader]

    definitions = (
        "import glob, recell\n@recell.task\ndef write_event(threshold):\n"
        "    if threshold < 30: open('../events/hot.txt', 'w').write('1')\n"
        "read_events = recell.task(lambda: [open(path).read() for path in glob.glob('../events/*.txt')])"
    )
    (author.directory / "../events").mkdir()
    author.run(build_cells(25, 1))
    share_notebook(author, partner)
    (author.directory / "../events/hot.txt").unlink()
    assert partner.run().executed == []
    for expected_indexes in ([2], []):
        result = partner.run(build_cells(25, 2))
        assert (result.texts[-1], result.executed) == ("['1']\n", expected_indexes)
    assert "events/hot.txt" in partner.run(build_cells(35, 2), exit_code=1).process.stderr


def test_only_the_last_version_of_an_input_is_assumed(author, partner):
    cells = ["lines = open('station.txt').readlines()\nvalue = lines[0]\ndel lines", "print(value)"]
    with start_saving_kernel(author) as run_cells:
        for content in ("999", "35"):
            author.write_file("station.txt", content)
            run_cells([*cells, "scratch = [value]"])
        run_cells(cells, first_index=2)
    share_notebook(author, partner, "--with-inputs")
    (partner.directory / "station.txt").unlink()
    assert partner.run().texts[-1] == "35\n"


def test_imported_name_means_its_last_bundle(author, partner, tmp_path):
    for content, options in [("first", ["-o", partner.directory]), ("second", [])]:
        author.write_file("station.txt", content)
        author.run(["print(open('station.txt').read())"])
        author.run_command("export", author.name, tmp_path / content)
        partner.run_command("import", tmp_path / content, "--name", partner.name, *options)
        assert partner.run().texts == [f"{content}\n"]


def test_bundle_has_the_modules_of_an_extended_search_path(author, partner):
    author.write_file("src/indices.py", "THRESHOLD = 30")
    author.run(["import sys\nsys.path.insert(0, 'src')\nimport indices", "print(indices.THRESHOLD)"])
    share_notebook(author, partner)
    result = partner.run()
    assert (result.texts[-1], result.executed) == ("30\n", [])


@pytest.mark.parametrize("arguments", ["-m tools.square", "square.py", "-c 'import tools.square'"])
@pytest.mark.parametrize("is_task", [False, True], ids=["cell", "task"])
def test_module_search_of_a_subprocess_misses_no_input(author, partner, arguments, is_task):
    def build_cells(offset):
        command = f"{sys.executable} {arguments} {offset}"
        function = f"lambda: subprocess.check_output({command!r}, shell=True, text=True)"
        call = f"recell.task({function}).submit().result()" if is_task else f"({function})()"
        return ["import recell, subprocess\nsize = len(open('data/1.bin', 'rb').read())", f"print({call})"]

    source = "import json, sys\nprint(int(sys.argv[1]) ** 2, end='')"
    for project in (author, partner):
        for path, text in {"square.py": source, "tools/square.py": source, "tools/__init__.py": ""}.items():
            project.write_file(path, text)
    author.run(build_cells(2))
    share_notebook(author, partner)
    result = partner.run(build_cells(3))
    assert (result.texts[-1], result.executed) == ("9\n", [2])


def test_listing_by_a_python_subprocess_misses_an_input(author, partner):
    cells = ["import subprocess, sys\nsize = len(open('data/1.bin', 'rb').read())"]
    author.run(cells)
    share_notebook(author, partner)
    source = "import json, os; print(len(os.listdir(os.getcwd())))"
    cells.append(f"subprocess.run([sys.executable, '-c', {source!r}]);")
    assert ABSENT_INPUT in partner.run(cells, exit_code=1).process.stderr


def test_lazy_value_refuses_another_listing(author, partner):
    author.run(
        [
            "import dask, glob",
            "call = dask.delayed(lambda: len([open(path).close() for path in glob.glob('data/*')]))()",
            "call.compute()",
        ]
    )
    share_notebook(author, partner, "--with-inputs")
    reader = f"import recell; print(recell.load_checkpoint({partner.name!r})['call'].compute())"
    assert partner.run_python("-c", reader).stdout == "6\n"
    new_path = partner.write_file("data/new.bin", b"new")
    assert "InputChangedError" in partner.run_python("-c", reader, exit_code=1).stderr
    new_path.unlink()
    (partner.directory / "data/1.bin").unlink()
    assert "InputChangedError" in partner.run_python("-c", reader, exit_code=1).stderr


def test_failed_cell_keeps_no_new_file(author, partner):
    author.write_file("total.txt", "5")
    source = (
        "from pathlib import Path\npath = Path('total.txt')\nPath('report.txt').write_text('new')\n"
        "path.write_text((path.read_text() if path.exists() else '') + '0');"
    )
    author.run([source])
    share_notebook(author, partner)
    report_path = partner.write_file("report.txt", "old")
    for _ in range(2):
        assert ABSENT_INPUT in partner.run(exit_code=1).process.stderr
    assert report_path.read_text() == "old"
    backups = filter(Path.is_file, author.root.glob("home/backups/**/*"))
    assert {(path.name, path.read_text()) for path in backups} == {("total.txt", "0"), ("report.txt", "new")}


GUARDED_TASK = """
import recell
from pathlib import Path
path, count_inputs = Path('totals/count.txt'), lambda: len(list(Path('data').glob('*.bin')))
@recell.task
def write_count(count):
    path.parent.mkdir(exist_ok=True)
    path.write_text(str(count_inputs() if count is None else count))
if not path.exists():
    write_count.submit({}).result()
print(path.read_text())
"""


@pytest.mark.parametrize("argument", ["count_inputs()", "None"], ids=["cell", "task"])
def test_failed_cell_keeps_no_file_of_its_tasks(author, partner, argument):
    cells = ["import glob\nprint(len([open(path, 'rb').read() for path in glob.glob('data/*.bin')]))"]
    expected = author.run(cells).texts[-1]
    share_notebook(author, partner)
    cells.append(GUARDED_TASK.format(argument))
    for _ in range(2):
        assert ABSENT_INPUT in partner.run(cells, exit_code=1).process.stderr
    assert not (partner.directory / "totals").exists()
    shutil.copytree(author.directory / "data", partner.directory / "data")
    assert partner.run().texts[-1] == expected


BLOCK_FUNCTIONS = """
import glob, dask.array as da, numpy as np
def shift_block(block):
    for _ in range(2):
        block = np.sort(block) + 1
    return block
def add_file_count(block):
    return block + len(glob.glob('data/*.bin'))
class FileCounter:
    def sum(self):
        return len(glob.glob('data/*.bin'))
def add_sum(block, source):
    return block[:] + source.sum()
"""


def test_loaded_array_needs_a_listed_directory_only_if_it_can_reach_files(author, partner):
    source = (
        "sizes = [len(open(path, 'rb').read(1)) for path in glob.glob('data/*')]\n"
        "sizes = da.from_array(np.array(sizes), 1)\n"
        "shifted, counted = sizes.map_blocks(shift_block), sizes.map_blocks(add_file_count)\n"
        "summed = sizes.map_blocks(add_sum, FileCounter())"
    )
    author.run([BLOCK_FUNCTIONS, source])
    share_notebook(author, partner)
    reader = f"import recell, sys; print(recell.load_checkpoint({partner.name!r})[sys.argv[1]].compute())"
    assert partner.run_python("-c", reader, "shifted").stdout == "[3 3 3 3 3 3]\n"
    for name in ("counted", "summed"):
        assert "InputChangedError" in partner.run_python("-c", reader, name, exit_code=1).stderr


@pytest.mark.xfail(strict=True, reason="the bundle has only the digest of the author's listing")
def test_partner_adds_many_files_to_a_listing_without_names(author, partner):
    author.run(["import glob\nprint(len(glob.glob('data/*.bin')))"])
    shutil.move(author.directory / "data", partner.directory / "data")
    share_notebook(author, partner)
    for index in range(65):
        partner.write_file(f"data/new-{index}.bin", "")
    assert partner.run().texts[-1] == "71\n"


def test_cell_that_raises_names_the_absent_input(author, partner):
    author.write_file("data/1990.bin", "1")
    author.run(["import glob", "print(glob.glob('data/*.bin')[0])"])
    share_notebook(author, partner)
    result = partner.run(["import glob", "print(glob.glob('data/*.bin')[-1])"], exit_code=1)
    assert "IndexError" in (output := result.process.stdout + result.process.stderr)
    assert f"may have failed because it depends on {partner.directory}/data" in output


@pytest.mark.xfail(strict=True, reason="the state of rasterio is rebuilt by replaying the cells that used it")
def test_edit_that_uses_rasterio_needs_no_raster_of_an_earlier_cell(author, partner):
    pytest.importorskip("rasterio")
    author.write_file("elevation.asc", "ncols 1\nnrows 1\nxllcorner 0\nyllcorner 0\ncellsize 1\n7\n")
    reader = "import rasterio\nwith rasterio.open('elevation.asc') as file:\n    heights = file.read(1)"
    source = "print(rasterio.crs.CRS.from_epsg(4326), (heights > {}).sum())"
    author.run([reader, source.format(10)])
    share_notebook(author, partner)
    assert partner.run([reader, source.format(5)]).texts[-1] == "EPSG:4326 1\n"


@pytest.mark.parametrize("has_configuration", [False, True])
def test_home_directory_of_a_library_is_missed_only_if_its_import_used_a_file(
    author, partner, tmp_path, has_configuration
):
    source = (
        "import os\ndirectory = os.path.expanduser('~/.sensors')\n"
        "IS_CONFIGURED = os.path.isdir(directory) and os.path.exists(directory + '/config')"
    )
    (tmp_path / "site-packages").mkdir()
    install_distribution(tmp_path / "site-packages", "sensors", "1.0", source)
    for site, user in ((author, "author-user"), (partner, "partner-user")):
        (tmp_path / user).mkdir()
        site.environment |= {"HOME": str(tmp_path / user), "PYTHONPATH": str(tmp_path / "site-packages")}
    (tmp_path / "author-user/.sensors").mkdir()
    if has_configuration:
        (tmp_path / "author-user/.sensors/config").touch()
    author.run(["import sensors\nprint(sensors.IS_CONFIGURED, 1)"])
    share_notebook(author, partner)
    result = partner.run(
        ["import sensors\nprint(sensors.IS_CONFIGURED, 2)"], exit_code=int(has_configuration)
    )
    if has_configuration:
        assert ABSENT_INPUT in result.process.stderr
    else:
        assert result.texts == ["False 2\n"]
