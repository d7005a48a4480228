"""A change on another machine is noticed, whatever the kernel has cached and whatever the clocks say."""

import fcntl
import os
import shutil
import subprocess
import time

import pytest

from recell.formats.content import get_digest
from recell.formats.merkle import CHUNK_SIZE, hash_stream
from recell.tracing.files import hashing
from recell.tracing.files.diagnosis import describe_file_system
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.signatures import get_signature
from recell.tracing.files.snapshot import MAX_EARLY_FILE_COUNT, FileSnapshot
from recell.tracing.files.status import fetch_status
from tests.support.kernels import start_kernel
from tests.support.notebooks import Project


def hash_directly(path):
    if not path.exists():
        return None
    with path.open("rb") as stream:
        return get_digest(hash_stream(stream))


def get_present_digest(files, path):
    (version,) = files.get_versions([str(path)])
    return version and version.digest


CHANGES = {
    "rewritten": "echo new > v1/input",
    "replaced": "echo new > v1/other && mv v1/other v1/input",
    "removed": "rm v1/input",
    "created": "echo new > v1/absent",
    "directory replaced": "mv v1 old && mv v2 v1",
    "link retargeted": "ln -sfn v2 latest",
}


@pytest.mark.parametrize("change", CHANGES)
def test_check_bypasses_cached_attributes_and_names(create_mount, change):
    mount, files = create_mount(cache_timeout=600), FileSnapshot(FileDigests())
    script = "mkdir v1 v2 && echo old > v1/input && echo two > v2/input && ln -s v1 latest"
    for command in (script, CHANGES[change]):
        subprocess.run(command, shell=True, cwd=mount.source, check=True)
        for name in ("latest/input", "latest/absent"):
            assert get_present_digest(files, mount.path / name) == hash_directly(mount.source / name)


def test_task_reads_the_present_file_through_stale_caches(create_mount, cluster, tmp_path):
    mount, project = create_mount(cache_timeout=600), Project(tmp_path)
    cell = (
        f"import pathlib, recell; path = pathlib.Path('{mount.path}/input')\n"
        "print(recell.task(lambda: path.exists() and path.read_text()).submit().result())"
    )
    assert project.run([cell]).texts == ["False\n"]
    for text in ("old", "corrected", "rewritten"):
        (mount.source / "input").write_text(text)
        assert project.run().texts == [text + "\n"]
        assert project.run().statuses == ["restored"]


@pytest.mark.parametrize("clock_offset", [-100_000, -10, 0, 3600])
@pytest.mark.parametrize("resolution_ns", [10**8, 10**9, 2 * 10**9])
def test_second_write_in_one_tick_is_noticed(create_mount, clock_offset, resolution_ns):
    mount = create_mount(timestamp_resolution_ns=resolution_ns, clock_offset=clock_offset)
    files = FileSnapshot(FileDigests())
    for index in range(10):
        (mount.source / "input").write_text(str(index))
        assert get_present_digest(files, mount.path / "input") == hash_directly(mount.source / "input")


@pytest.mark.parametrize("clock_offset", [-100_000, 3600])
def test_file_settles_under_any_clock_offset(create_mount, clock_offset):
    mount = create_mount(timestamp_resolution_ns=10**9, clock_offset=clock_offset)
    (mount.source / "input").write_text("1")
    os.utime(mount.source / "input", (10**9, 10**9))
    paths = [str(mount.path / "input")]
    assert not FileDigests().get_versions(paths)[0].is_settled
    time.sleep(2.1)
    assert FileDigests().get_versions(paths)[0].is_settled
    description, is_ok = describe_file_system(str(mount.path))
    assert "whole-second" in description and ("behind" if clock_offset < 0 else "ahead") in description
    assert not is_ok


@pytest.mark.parametrize("file_count", [1, MAX_EARLY_FILE_COUNT + 1])
def test_write_whose_times_reach_the_server_late_is_noticed(create_mount, cluster, tmp_path, file_count):
    mount = create_mount(is_moosefs=True)
    cell = (
        "import recell; read = recell.task(lambda index: int(open(f'mount/{index}').read()))\n"
        f"print(set(read.map(range({file_count})).result()))"
    )
    with start_kernel(tmp_path, {}) as kernel:
        for value in (1, 1, 2, 1, 3):
            for path in (mount.source / str(index) for index in range(file_count)):
                if not path.exists() or path.read_text() != str(value):
                    path.write_text(str(value))
            assert kernel.execute_cell(cell, "cell").text == f"{{{value}}}\n"


@pytest.mark.parametrize("size", [1, 5 * 2**20])
@pytest.mark.parametrize("is_overwritten_first", [True, False])
@pytest.mark.parametrize("call", ["recell.task(read).submit({}).result()", "read({})"])
def test_read_next_to_a_write_with_late_times_is_not_saved_for_the_other_content(
    create_mount, cluster, tmp_path, call, is_overwritten_first, size
):
    path = create_mount(is_moosefs=True, has_page_cache=False).source / "input"
    definition = f"""import os, recell, time
from recell.tracing.scope import suspend_tracing
def overwrite():  # Stands for another machine.
    with suspend_tracing():
        if os.path.exists("trigger"):
            os.remove("trigger")
            with open({str(path)!r}, "r+") as stream:
                stream.write("b")
def read(index):
    {is_overwritten_first} and overwrite()
    text = open("../mount/input").read(1)
    overwrite()
    return text"""
    project = Project(tmp_path)
    cells = [definition, f"print({call.format(0)})", f"print({call.format(1)})"]
    path.write_text("a" * size)
    assert project.run(cells[:2]).texts[-1] == "a\n"
    project.write_file("trigger", "")
    project.run(cells)
    assert path.read_text()[0] == "b"
    for text in "ba":
        path.write_text(text + "a" * (size - 1))
        assert project.run(cells).texts[-1] == f"{text}\n"


@pytest.mark.parametrize("change", ["none", "content", "times"])
def test_digest_from_the_open_is_confirmed_with_a_status_before_the_read(create_mount, monkeypatch, change):
    mount, statuses = create_mount(cache_timeout=600), []
    source, path = mount.source / "input", str(mount.path / "input")
    source.write_text("old")
    signature, opened_digest = get_signature(os.stat(path)), hash_directly(source)
    if change == "content":  # As for a write whose times are late.
        opened_digest = bytes(len(opened_digest))
    elif change == "times":
        os.utime(source, (1, 1))

    def record_status(descriptor):
        statuses.append(bool(fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_PATH))
        return fetch_status(descriptor)

    monkeypatch.setattr(hashing, "fetch_status", record_status)
    version = FileDigests().hash_files({path: signature}, {path: opened_digest})[path]
    assert (version and version.digest) == (None if change == "times" else hash_directly(source))
    assert statuses == ([True] if change == "none" else [True, False])


def test_files_with_equal_times_and_reused_inode_numbers_differ(create_mount, tmp_path):
    digests, options = FileDigests(), {"timestamp_resolution_ns": 10**15, "has_stable_inodes": False}
    for name in "ab":
        (tmp_path / "server" / name).mkdir(parents=True)
        (tmp_path / "server" / name / "0.0").write_text(name)
        os.utime(tmp_path / "server" / name / "0.0", (0, 0))
    versions = [
        digests.get_versions([f"{create_mount(name=name, **options).path}/{name}/0.0"])[0] for name in "ab"
    ]
    assert versions[0].signature != versions[1].signature


def test_images_with_fixed_times_differ(tmp_path):
    if os.geteuid() or not shutil.which("mksquashfs") or not os.path.exists("/dev/loop-control"):
        pytest.skip("needs root, mksquashfs and loop devices")
    files, data, versions = FileSnapshot(FileDigests()), tmp_path / "data", []
    data.mkdir()
    for name in ("ssp245", "ssp585"):
        (data / "input").write_text(name)
        options = ["-quiet", "-no-progress", "-all-time", "1700000000", "-mkfs-time", "1700000000"]
        subprocess.run(["mksquashfs", data, tmp_path / name, *options], check=True)
    for name in ("ssp245", "ssp585", "ssp245"):
        subprocess.run(["mount", "-o", "loop,ro", tmp_path / name, data], check=True)
        try:
            versions += files.get_versions([str(data / "input")])
            assert versions[-1].digest == hash_directly(data / "input")
        finally:
            subprocess.run(["umount", data], check=True)
    assert versions[0] == versions[2] and versions[0].is_settled


@pytest.mark.parametrize(
    "size", [0, 512, 513, CHUNK_SIZE - 1, CHUNK_SIZE, 4 * CHUNK_SIZE, 4 * CHUNK_SIZE + 1]
)
def test_digest_from_ranges_equals_that_of_the_stored_file(tmp_path, monkeypatch, size):
    monkeypatch.setattr(hashing, "RANGE_SIZE", 2 * CHUNK_SIZE)
    (tmp_path / "input").write_bytes(os.urandom(size))
    assert get_present_digest(FileDigests(), tmp_path / "input") == hash_directly(tmp_path / "input")


def test_restored_write_whose_times_reach_the_server_late_is_noticed(create_mount, cluster, tmp_path):
    mount, project = create_mount(is_moosefs=True), Project(tmp_path)
    writer = f"open('{mount.path}/input', 'wb', 0).write(b'new')"
    first, second = (f"print({index}, open('{mount.path}/input').read())" for index in (1, 2))
    project.run([writer])
    (mount.source / "input").write_text("old")
    time.sleep(1)  # The mount then shows the times of that write.
    delay = "import time; time.sleep(1.2)"  # The run's first checks distrust all times.
    project.run([first, second])
    result = project.run([delay, first, writer, second])
    assert (result.statuses[2], result.texts[3]) == ("restored", "2 new\n")
