"""Files that a full disk truncated must never be saved, although the work ignores the error."""

import os
import resource
import subprocess

import pytest

from tests.support.cluster import wait_until
from tests.support.network_file_system import can_mount, mount_network_file_system
from tests.support.notebooks import Project
from tests.support.traced_process import TracedProcess

# The first file is on the volume of TMPDIR, so the attempt starts by staging there.
TASK = """
import os, recell, tempfile

@recell.task
def write_file(index, uses_temporary_file):
    COUNT("attempt")
    if uses_temporary_file:
        with tempfile.NamedTemporaryFile():
            pass
    os.system(f"head -c 12000000 /dev/zero > out-{index}")
"""
OVERFLOWING_COMMANDS = [
    "head -c 12000000 /dev/zero > out",
    "head -c 6000000 /dev/zero > intermediate; cat intermediate > out; rm intermediate",
]


@pytest.fixture
def small_volume(tmp_path_factory):
    path = tmp_path_factory.mktemp("volume")
    if subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", path], capture_output=True
    ).returncode:
        pytest.skip("mounting a tmpfs needs privileges")
    yield path
    subprocess.run(["umount", "--lazy", path], check=True)


@pytest.mark.parametrize("uses_temporary_file", [False, True])
def test_outputs_larger_than_tmpdir_are_complete(
    create_cluster, small_volume, tmp_path, monkeypatch, uses_temporary_file
):
    with monkeypatch.context() as patch:
        patch.setenv("TMPDIR", str(small_volume))
        cluster = create_cluster(stores=1)
    project = Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(cluster.cluster_file)
    result = project.run(
        [TASK, f"write_file.map(range(4), uses_temporary_file={uses_temporary_file}).result()"]
    )
    sizes = {path.name: path.stat().st_size for path in project.directory.iterdir() if not path.suffix}
    assert sizes == {f"out-{index}": 12_000_000 for index in range(4)}
    assert result.counts["attempt"] == (8 if uses_temporary_file else 4)
    assert project.run().executed == []


def test_full_destination_fails_the_task_and_names_the_file(cluster, small_volume, tmp_path):
    cells = [TASK, f"os.chdir({str(small_volume)!r}); write_file.submit(0, False).result()"]
    error = Project(tmp_path).run(cells, exit_code=1).report["cells"][1]["error"]
    assert "No space left" in error and f"{small_volume}/out-0" in error
    assert os.listdir(small_volume) == []


@pytest.mark.parametrize("command", OVERFLOWING_COMMANDS)
def test_cell_that_filled_its_disk_is_volatile(small_volume, command):
    with TracedProcess(small_volume) as process:
        execution = process.execute(f"os.system({command!r})")
    assert execution.list_reasons() == [f"wrote to {small_volume}, whose file system is full"]


@pytest.mark.skipif(not can_mount(), reason="mounting needs root and /dev/fuse")
@pytest.mark.parametrize("command", [*OVERFLOWING_COMMANDS, "head -c 6000000 /dev/zero > out"])
def test_cell_is_volatile_if_it_exceeded_its_quota(tmp_path, command):
    with (
        mount_network_file_system(tmp_path / "server", tmp_path / "mount", quota=2**23) as mount,
        TracedProcess(mount.path) as process,
    ):
        execution = process.execute(f"os.system({command!r})")
    expected = [f"wrote to {mount.path}, where a disk quota is exceeded"] * (command in OVERFLOWING_COMMANDS)
    assert execution.list_reasons() == expected
    assert os.listdir(mount.source) == ["out"]


def test_cell_is_volatile_if_a_program_ignored_a_refused_allocation(small_volume, request):
    with TracedProcess(small_volume) as process:
        reasons = process.execute("os.system('fallocate --length 100M out')").list_reasons()
    assert (small_volume / "out").stat().st_size == 0
    request.applymarker(
        pytest.mark.xfail(strict=True, reason="the results of a program's writes are not seen")
    )
    assert reasons


def test_cell_is_volatile_if_a_file_reached_the_size_limit(tmp_path):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (2**30, limits[1]))
    try:
        with TracedProcess(tmp_path) as process:
            source = "with open('out', 'wb', buffering=0) as file: file.seek(2**30 - 1), file.write(b'ab')"
            assert "ulimit -f" in process.execute(source).list_reasons()[0]
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def test_cell_is_volatile_if_another_program_freed_its_full_disk(small_volume):
    (small_volume / "other").mkdir()
    (small_volume / "other/filler").write_bytes(bytes(6_000_000))
    source = "os.system('head -c 4000000 /dev/zero > out; sleep 3; rm other/filler')"
    with TracedProcess(small_volume, RECELL_IGNORE_PATHS="other") as process:
        reasons = process.execute(source).list_reasons()
        assert reasons == [f"wrote to {small_volume}, whose file system is full"]
        assert process.execute("os.system('head -c 4000000 /dev/zero > out')").describe_changes() == []


@pytest.mark.parametrize("statement", ["os.unlink('other/filler')", "open('other/filler', 'w').close()"])
def test_cell_is_volatile_if_it_freed_its_full_disk_at_once(small_volume, statement):
    (small_volume / "other").mkdir()
    (small_volume / "other/filler").write_bytes(bytes(6_000_000))
    source = f"with open('out', 'wb', buffering=0) as file: file.write(bytes(4_000_000)); {statement}"
    with TracedProcess(small_volume, RECELL_IGNORE_PATHS="other") as process:
        reasons = process.execute(source).list_reasons()
    assert reasons == [f"wrote to {small_volume}, whose file system is full"]


@pytest.mark.parametrize("command", ["echo 1 > {}", "mkdir {}"])
def test_cell_is_volatile_if_an_entry_that_it_created_is_absent(tmp_path, command):
    """To the tracer, an untraced removal looks like a creation that a file-count quota refused."""
    source = f"os.system({command.format('out')!r})"
    with TracedProcess(tmp_path) as process:
        process.execute("from recell.tracing.hooks.patching import call_untraced")
        source += f"; call_untraced(os.{'rmdir' if 'mkdir' in command else 'unlink'}, 'out')"
        reasons = process.execute(source).list_reasons()
    assert reasons == [f"could not create {tmp_path}/out, or another process removed it"]


def test_overflow_is_noticed_after_the_task_has_freed_the_space(small_volume, tmp_path):
    source = "os.system('f=$(mktemp); head -c 12000000 /dev/zero > $f; wc -c < $f > size; rm $f')"
    with TracedProcess(tmp_path, TMPDIR=str(small_volume)) as process:
        assert "ran out of space" in process.execute(source, stage_writes=True).log.staging_failure


def test_killed_attempt_leaves_nothing_beside_its_destination(small_volume, tmp_path):
    with TracedProcess(tmp_path, TMPDIR=str(small_volume)) as process:
        process.execute("Path('finished').write_text('1')", stage_writes=True)
        assert len(os.listdir(tmp_path)) == 1
        with pytest.raises(EOFError):
            process.execute("Path('out').write_text('1'); os.kill(os.getpid(), 9)", stage_writes=True)
    wait_until(lambda: not os.listdir(tmp_path))


def test_staged_file_that_another_process_deleted_is_no_deletion_by_the_task(tmp_path):
    (scratch := tmp_path / "scratch").mkdir()
    source = f"Path('out').write_text('1'); os.system('rm {scratch}/recell-staging-*/*')"
    with TracedProcess(tmp_path, TMPDIR=str(scratch)) as process:
        assert "was deleted" in process.execute(source, stage_writes=True).log.staging_failure
