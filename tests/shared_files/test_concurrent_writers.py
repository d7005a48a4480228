"""Writers of one file on two machines, which two mounts of one directory stand for."""

import os

import pytest

from tests.outputs.test_close_watch import create_independent_watch


@pytest.fixture(params=[0, 60], ids=["uncached", "cached"])
def paths(request, create_mount):
    mounts = [create_mount(name=name, cache_timeout=request.param) for name in ("first", "second")]
    return [mount.path / "summary.txt" for mount in mounts]


def write_file(watch, path, text):
    watch.add_open(str(path))
    path.write_text(text)


@pytest.mark.parametrize("open_count", [1, 2])
def test_cells_on_two_machines_see_each_other(paths, open_count):
    first, second = create_independent_watch(), create_independent_watch()
    first.add_open(str(paths[0]))
    with paths[0].open("wb", buffering=0) as file:
        for _ in range(open_count):
            write_file(second, paths[1], "second")
        file.write(b"1")
    assert (first.close()[0], second.close()[0]) == ({str(paths[0])}, {str(paths[1])})
    assert os.listdir(paths[0].parent) == ["summary.txt"]


def test_cells_that_write_in_turn_are_no_conflict(paths):
    for path in paths * 2:
        watch = create_independent_watch()
        for text in ("first", "second"):
            write_file(watch, path, text)
        assert not watch.close()[0]
    assert os.listdir(paths[0].parent) == ["summary.txt"]
