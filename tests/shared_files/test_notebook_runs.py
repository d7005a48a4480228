"""A run checks each shared input once, and again after anything that it did may have changed that input."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.support.cluster import wait_until
from tests.support.kernels import start_kernel
from tests.support.notebooks import Project

FILE_COUNT = 300
READ_TASK = """\
import os, pathlib, recell, subprocess

@recell.task
def read(path):
    return pathlib.Path(path).read_text() if os.path.exists(path) else None

PATHS = ["data/input", "data/absent", "latest/input", "link", "hard-link"]

def read_all():
    return read.map(PATHS).result()
"""
WRITE = "pathlib.Path('data/input').write_text('new')"
CHANGES = {
    "write": WRITE,
    "write through a link": "pathlib.Path('link').write_text('new')",
    "write to a hard link": "pathlib.Path('other').write_text('new')",
    "creation": "pathlib.Path('data/absent').write_text('new')",
    "removal": "os.unlink('data/input')",
    "renamed directory": "os.rename('data', 'old'); os.rename('v2', 'data')",
    "retargeted link": "os.unlink('latest'); os.symlink('v2', 'latest')",
    "subprocess": "subprocess.run('echo new > data/input', shell=True)",
    "open file": "with open('data/input', 'r+') as file:\n    read_all(); file.write('new')",
    "task": f"recell.task(lambda: {WRITE}).submit().result()",
    "appending task": "recell.task(lambda: open('data/input', 'ab', 0).write(b'new')).submit().result()",
}


@pytest.mark.parametrize("change", CHANGES)
def test_own_change_is_noticed_within_a_run(create_mount, cluster, change):
    project = Project(create_mount().path)
    for name in ("data/input", "v2/input", "other"):
        project.write_file(name, name)
    (project.directory / "latest").symlink_to("data")
    (project.directory / "link").symlink_to("data/input")
    (project.directory / "hard-link").hardlink_to(project.directory / "other")
    comparison = "assert read_all() == [read(path) for path in PATHS] != before"
    project.run([READ_TASK, "before = read_all()", f"{CHANGES[change]}\n{comparison}", comparison])


@pytest.mark.parametrize(
    "template",
    [
        pytest.param("{}", id="cell"),
        pytest.param("recell.task(lambda: {}).submit().result()", id="task"),
    ],
)
def test_cell_is_not_restored_after_an_earlier_one_writes_to_a_hard_link(create_mount, cluster, template):
    project = Project(create_mount().path)
    (project.directory / "other").hardlink_to(project.write_file("input", "old"))
    first, second = (f"import recell; print({index}, open('input').read())" for index in (1, 2))
    project.run([first, second])
    writer = template.format("open('other', 'wb', 0).write(b'new')")
    assert project.run([first, writer, second]).texts[2] == "2 new\n"


def test_task_sees_an_input_that_changed_after_the_run_checked_it(create_mount, cluster, tmp_path):
    mount, project = create_mount(source="logs"), Project(tmp_path)  # Writes to "logs" are not traced.
    (mount.source / "input").write_text("old")
    cells = [
        f"import recell; read = recell.task(lambda attempt: open('{mount.path}/input').read())",
        "print(read.submit(1).result())",
        f"open('{mount.source}/input', 'wb', 0).write(b'new'); print(read.submit(2).result())",
    ]
    assert project.run(cells).texts[1:] == ["old\n", "new\n"]


def test_requests_per_input(create_mount, cluster, tmp_path):
    """With no cache, the kernel itself asks for attributes at each lookup, `fstat` and read."""
    mount, project = create_mount(latency=0.001), Project(tmp_path)
    for index in range(FILE_COUNT):
        (mount.source / f"{index}.nc").write_text(str(index))
    (mount.path / "0.nc").read_bytes()
    bare_count = mount.take_request_counts(".nc")["getattr"].total()
    cells = [
        f"import pathlib, recell; paths = [f'{mount.path}/{{index}}.nc' for index in range({FILE_COUNT})]",
        "read = recell.task(lambda path: int(pathlib.Path(path).read_bytes()))",
        "total = sum(read.map(paths).result())",
        "largest = max(read.map(paths).result())",
    ]
    project.run(cells)
    counts = mount.take_request_counts(".nc")
    assert set(counts["open"].values()) == {2}  # The task's, and one to hash the file.
    # The tracer makes 2, hashing 4 and the worker's check 3. The client repeats the check of a few files.
    assert counts["getattr"].total() <= FILE_COUNT * (bare_count + 9) + 10

    result = project.copy_for_colleague().run([*cells, "print(min(read.map(paths).result()), largest)"])
    counts = mount.take_request_counts(".nc")
    assert (result.executed, result.texts[-1]) == ([5], f"0 {FILE_COUNT - 1}\n")
    assert len(counts["getattr"]) == FILE_COUNT and not counts["open"]
    assert counts["getattr"].total() <= FILE_COUNT * 3 + 2


def test_progress_line_names_a_slow_check(create_mount, cluster, tmp_path):
    mount, project = create_mount(latency=0.6), Project(tmp_path)
    (mount.source / "data").mkdir()
    (mount.source / "data/input").write_text("1")
    project.run([f"import os; os.path.exists('{mount.path}/data/input')"])
    assert "checking 1 input file;" in project.run().process.stderr


def test_kernel_checks_again_for_each_cell(create_mount, cluster, tmp_path):
    mount = create_mount(cache_timeout=600, latency=0.1)
    cell = "import recell; print(recell.task(lambda: open('mount/input').read()).submit().result())"
    with start_kernel(tmp_path, {}) as kernel:
        for text in ("old", "old", "new"):
            (mount.source / "input").write_text(text)
            execution = kernel.execute_cell(cell, "cell")
            assert execution.text == text + "\n"
    assert any(" 1 input file" in line["data"]["text/plain"] for line in execution.status_lines)


def test_kernel_imports_libraries_during_a_slow_check(create_mount, cluster, tmp_path):
    mount = create_mount()
    (mount.source / "input").write_text("2")
    cells = ["import numpy as np", f"size = int(open('{mount.path}/input').read())"]
    with start_kernel(tmp_path, {}) as kernel:
        for cell in cells:
            kernel.execute_cell(cell)
    with start_kernel(tmp_path, {}) as kernel, ThreadPoolExecutor(1) as pool:
        kernel.execute_cell(cells[0])
        process_id = kernel.client.execute(
            "", silent=True, user_expressions={"id": "__import__('os').getpid()"}, reply=True
        )
        memory_map = Path(
            f"/proc/{process_id['content']['user_expressions']['id']['data']['text/plain']}/maps"
        )
        assert "_multiarray_umath" not in memory_map.read_text()
        with mount.pause_requests("input"):
            restoration = pool.submit(kernel.execute_cell, cells[1])
            wait_until(lambda: "_multiarray_umath" in memory_map.read_text(), background=restoration)
        restoration.result()
        assert kernel.execute_cell("print(np.ones(size))").text == "[1. 1.]\n"
