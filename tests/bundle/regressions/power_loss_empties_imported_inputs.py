"""`import -o` does not fsync the included inputs, so a power loss after its success empties them for good.

Promise: "exit status 0 means that the bundle is no longer needed" (docs/sharing.md).
The store does not hold included inputs, so the extracted files are the partner's only copy.

Trigger: the partner imports a `--with-inputs` bundle with `-o`, and deletes the bundle. The machine loses
power before the kernel writes the files back, which takes 30 s by default. After the restart, the inputs and
the notebook have their names and 0 bytes, while the committed import and the bundle's deletion persist.
EXT4_IOC_SHUTDOWN stands for the power loss, on an ext4 file system that holds the bundle and the directory.
XFS with its default options gives the same loss. The script avoids the need for mkfs.xfs: it turns off a
heuristic of ext4, `auto_da_alloc`, which otherwise happens to flush these files.

Cause, before the fix: `Extractor._write_file` in bundle/extraction.py renames each file into place with no fsync of
the file or of its directory. `export` does use `write_file_durably`.

Control: `sync` runs on that file system after the import.
"""

# requires: mounts

import fcntl
import os
import shutil
import struct

from tests.support.scenarios.script import IS_CONTROL, enter_mount_namespace
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file

EXT4_IOC_SHUTDOWN, FLUSH_JOURNAL_ONLY = 0x8004587D, 1
MOUNT_OPTIONS = "loop,noauto_da_alloc"
CONTENT = "".join(f"{value}\n" for value in range(1000))


def cut_power(mount_path):
    """Commit the journal, as the kernel does every 5 s, and discard the data that is not written back."""
    descriptor = os.open(mount_path, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", FLUSH_JOURNAL_ONLY))
    finally:
        os.close(descriptor)


def check_inputs(sites):
    author, partner = sites.create_site("author"), sites.create_site("partner")
    image_path, mount_path = sites.root / "disk.img", sites.root / "disk"
    mount_path.mkdir()
    write_file(image_path, b"")
    os.truncate(image_path, 64 << 20)
    partner.require_process("mkfs.ext4", "-q", image_path)
    partner.require_process("mount", "-o", MOUNT_OPTIONS, image_path, mount_path)
    sites.cleanup.callback(partner.run_process, "umount", "--lazy", mount_path)
    write_file(author.directory / "data" / "values.txt", CONTENT)
    author.run_notebook(["total = sum(map(int, open('data/values.txt')))"]).check_success()
    author.require_command("export", "analysis", mount_path / "bundle", "--with-inputs")
    partner.require_command("import", mount_path / "bundle", "-o", mount_path / "project")
    shutil.rmtree(mount_path / "bundle")
    if IS_CONTROL:
        partner.require_process("sync", "--file-system", mount_path)
    # A store node may still have the bundle's files open.
    partner.require_command("cluster", "down")
    author.require_command("cluster", "down")
    cut_power(mount_path)
    partner.require_process("umount", mount_path)
    partner.require_process("mount", "-o", MOUNT_OPTIONS, image_path, mount_path)
    input_path = mount_path / "project" / "data" / "values.txt"
    size = input_path.stat().st_size if input_path.exists() else None
    return {"has_bundle": False, "input_size": len(CONTENT)}, {
        "has_bundle": (mount_path / "bundle").exists(),
        "input_size": size,
    }


if __name__ == "__main__":
    enter_mount_namespace()
    run_in(Sites, check_inputs)
