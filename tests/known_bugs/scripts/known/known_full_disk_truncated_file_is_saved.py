"""A file that a full disk truncated is saved, and later runs on a healthy disk restore it.

Trigger: `!seq 200000 > file` meets ENOSPC, which a `!` command ignores. Another program frees the space before the
cell ends.   The user then deletes the truncated file and runs again.
Cause: tracing/outputs/destination_space.py `DestinationSpace.find_shortage` examines the disk only when the cell ends.
Needs root, for a tmpfs in a private mount namespace.
--control frees the space only after the first run.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Run, SetupError, enter_mount_namespace, run_scenario, wait_until

WRITER = """
!seq 200000 > {root}/archive/values.txt
open("{root}/user/written", "w").close()
time.sleep(4)
"""
READER = "print(len(open('{root}/archive/values.txt').readlines()))"
RUN = Run(["import time", WRITER, READER], {"RECELL_IGNORE_PATHS": "{root}/user"})


def get_results(site):
    disk = site.root / "archive"
    site.require_command("mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", disk)
    site.cleanup.callback(site.run_command, "umount", "--lazy", disk)
    (disk / "filler").write_bytes(bytes(16 * 2**20 - 2**19))
    with ThreadPoolExecutor() as executor:
        first_run = executor.submit(site.execute_run, RUN)
        wait_until((site.root / "user/written").exists)
        if IS_CONTROL:
            first_run.result()
        (disk / "filler").unlink()
    if first_run.result().output == "200000":
        raise SetupError("the first run was not truncated")
    (disk / "values.txt").unlink(missing_ok=True)
    return "200000", site.execute_run(RUN).format_answer()


enter_mount_namespace()
run_scenario(get_results)
