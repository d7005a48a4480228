"""An export that is resumed on another machine succeeds and releases its pin, but its bundle lacks the data packs.

Trigger: `recell export NAME /local/path` is killed on a machine that also runs store nodes. The user repeats the
command on a machine where that path is another local disk (here: another mount namespace), then deletes the
notebook and runs `gc`. Neither machine has a bundle that can be imported.
Cause: the marker holds only hash(user, name, URL), so `transfer.export_pack` takes the first attempt's directory
for the client's and writes there. `BundleWriter.finish_bundle` lists the files but ignores absent ones.
Control: the first attempt's directory is removed before the second attempt.
"""

import os
import shutil
import signal

from harness import (
    Cluster,
    delay_requests,
    get_last_line,
    release_requests,
    require_condition,
    run_scenario,
    wait_until,
    write_notebook,
)


def check_export(root, is_control):
    cluster = Cluster(root).start_cluster()
    path = write_notebook(root / "project" / "n.ipynb", ["import os\nvalue = os.urandom(40_000_000)"])
    cluster.require_command("run", path, "--name", "analysis")
    first_disk, second_disk = root / "local", root / "second-machine"
    first_disk.mkdir()
    second_disk.mkdir()
    bundle = first_disk / "bundle"
    # The packet filter only keeps the first attempt from finishing before it is killed.
    delay_requests("bundle.export_pack")
    client = cluster.start_client("recell", "export", "analysis", bundle)
    require_condition(wait_until(lambda: list(bundle.glob("*/*.pack")), 30, 0.005), "the export did not start")
    os.killpg(client.pid, signal.SIGKILL)
    client.wait()
    release_requests()
    require_condition(not (bundle / "manifest.json").exists(), "the first attempt finished")
    if is_control:
        shutil.rmtree(bundle.rename(root / "removed"), ignore_errors=True)
    script = 'mount --bind "$0" "$1" && exec recell export analysis "$1/bundle"'
    result = cluster.finish_client(cluster.start_client("unshare", "-m", "sh", "-c", script, second_disk, first_disk))
    print(result.stdout, result.stderr)
    require_condition(result.returncode == 0, "the second attempt failed")
    cluster.require_command("delete", "analysis")
    cluster.collect_garbage()
    result = cluster.run_command("import", second_disk / "bundle", "--name", "copy")
    return result.returncode == 0, "the exported bundle imports", get_last_line(result)


run_scenario(check_export)
