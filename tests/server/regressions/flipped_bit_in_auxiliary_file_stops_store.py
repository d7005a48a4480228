"""One flipped bit in a file that holds no result makes a store node exit after every start.

Symptom: a bit flips in the schema of `profiles.sqlite`, which is for display only. The store node exits with UnicodeDecodeError
  within 5 s of the next task, and again after each restart. On the embedded cluster, every run with a longer map fails after
  120 s. With --backup, a bit flips in the cluster id of `coordinator-backup.json`. The node then refuses to start, and says that
  its data directory belongs to another cluster.
Trigger: a rare fault. 125 of the first 1,500 nonzero bytes of the database had this effect.
Cause: Python raises UnicodeDecodeError when SQLite's message quotes the damaged schema, and only DatabaseError was caught.
  The backup's checksum does not cover `cluster_id`, which alone decided whose directory it was.
--control flips no bit.
"""

# cases: default --backup

import sys
import time

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

FILE_NAME, PREFIX, MASK = (
    ("coordinator-backup.json", b'"cluster_id":"', 1)
    if "--backup" in sys.argv
    else ("profiles.sqlite", b"index", 0x80)
)


def check_node(cluster):
    cluster.start_cluster("--stores", 1, "--workers", 1)
    cluster.commit_notebook("first")
    cluster.require_command("cluster", "down")
    path = cluster.directory / "data" / "store-0" / FILE_NAME
    data = bytearray(path.read_bytes())
    data[data.index(PREFIX) + len(PREFIX)] ^= 0 if IS_CONTROL else MASK
    path.write_bytes(data)
    states = []
    for index in range(2):
        if not cluster.run_command("cluster", "up", "--dir", cluster.directory).returncode:
            source = (
                f"import recell\n@recell.task\ndef negate(x):\n    return -x\nnegate.submit({index}).result()"
            )
            cluster.run_python("-c", source, timeout=20)
            time.sleep(8)  # Profiles are saved every 5 s.
        states.append("running" if cluster.get_node_pid("store-0") else "exited")
    print((cluster.directory / "logs" / "store-0.log").read_text()[-600:])
    return ["running"] * 2, states


run_in(Deployment, check_node)
