"""The backup of a replaced file is not fsynced, so a power loss leaves neither the file nor its backup.

Promise: "If reused work replaces or deletes a file whose content the store lacks, that file is first copied
to `$RECELL_HOME/backups`, with a notice" (docs/outputs.md).

Trigger: the user corrects an output by hand, and that is on the disk. A later run restores the
cell, replaces the file, and says where its previous content is. The machine loses power before the kernel
writes the backup back, which takes 30 s by default. Afterwards the output has the restored content, and the
backup has 0 bytes. EXT4_IOC_SHUTDOWN stands for the power loss, on ext4 with its default options.

Cause: `Backups.save_files` copied the file with no fsync, and the publisher then renamed over the original.

Control: `sync` runs on that file system after the run.
"""

# requires: mounts

import fcntl
import os
import struct

from tests.support.scenarios.script import IS_CONTROL, enter_mount_namespace, require_condition, wait_until
from tests.support.scenarios.workspace import Workspace, run_in, write_file

EXT4_IOC_SHUTDOWN, FLUSH_JOURNAL_ONLY = 0x8004587D, 1
CORRECTED_TEXT = "corrected by hand\n"


def cut_power(mount_path):
    """Commit the journal, as the kernel does every 5 s, and discard the data that is not written back."""
    descriptor = os.open(mount_path, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", FLUSH_JOURNAL_ONLY))
    finally:
        os.close(descriptor)


def check_backup(workspace):
    image_path, mount_path = write_file(workspace.root / "disk.img", b""), workspace.root / "disk"
    mount_path.mkdir()
    os.truncate(image_path, 1 << 30)
    workspace.require_process("mkfs.ext4", "-q", image_path)
    workspace.require_process("mount", "-o", "loop", image_path, mount_path)
    workspace.cleanup.callback(workspace.run_process, "umount", "--lazy", mount_path)
    user = Workspace(mount_path)
    # A preload server would keep the file system busy.
    user.environment["RECELL_PRELOAD"] = "off"
    with user.cleanup:
        user.write_notebook("analysis.ipynb", ["import pathlib", "pathlib.Path('table.csv').write_text('1')"])
        user.require_command("run", "analysis.ipynb")
        user.write_file("table.csv", CORRECTED_TEXT)
        user.require_process("sync", "--file-system", mount_path)
        user.require_command("run", "analysis.ipynb")
        require_condition(user.list_backups(), "the run made no backup")
    if IS_CONTROL:
        workspace.require_process("sync", "--file-system", mount_path)
    cut_power(mount_path)
    require_condition(
        wait_until(lambda: not workspace.run_process("umount", mount_path).returncode, 60, 1),
        "the file system stayed busy",
    )
    workspace.require_process("mount", "-o", "loop", image_path, mount_path)
    texts = [user.read_file("table.csv"), *(path.read_text() for path in user.list_backups())]
    return f"{CORRECTED_TEXT!r} in the output or a backup", texts, CORRECTED_TEXT in texts


if __name__ == "__main__":
    enter_mount_namespace()
    run_in(Workspace, check_backup)
