"""An S3 object whose server sends an empty ETag counts as unchanged, whatever its content and size.

Symptom: the object is overwritten, and `recell run` restores the cell with the earlier value. There is no notice.
Trigger: an S3 gateway in front of a POSIX directory that has no stored checksum of a file, and so sends no ETag or an
empty one. This script uses `rclone serve s3 --etag-hash ""`, which sends two quotation marks.
Cause (read from the code): tracing/observations/urls.py:_fetch_s3_version accepts any text as a version, and ignores the
size and the time. For a missing header, s3fs returns "", which even equals ABSENT_VERSION.
Control: the same server computes MD5 ETags.
Needs root, rclone, unshare and ip.
"""

import socket

from tests.support.scenarios.script import (
    IS_CONTROL,
    enter_network_namespace,
    require_equal,
    require_within,
)
from tests.support.scenarios.services import ServiceWorkspace
from tests.support.scenarios.workspace import run_in, write_file

PORT = 9000
CELLS = ["import pandas as pd", 'print(pd.read_csv("s3://climate/stations.csv")["mean"].sum())']


def is_listening():
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", PORT)) == 0


def run_after_overwrite(workspace):
    path = write_file(workspace.root / "gateway/climate/stations.csv", "mean\n1\n")
    workspace.environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{PORT}"
    workspace.start_logged_process(
        "rclone",
        *("rclone", "serve", "s3", workspace.root / "gateway", f"--addr=127.0.0.1:{PORT}"),
        *("--auth-key=example,example", "--dir-cache-time=0", f"--etag-hash={'MD5' if IS_CONTROL else ''}"),
        *(f"--config={workspace.root}/rclone.conf", f"--cache-dir={workspace.root}/rclone"),
    )
    require_within(is_listening, 30)
    require_equal(workspace.run_cells(CELLS), "1", "the first output")
    path.write_text("mean\n100\n200\n")
    require_equal(workspace.get_python_output("-c", "\n".join(CELLS)), "300", "plain Python's output")
    return "300", workspace.run_cells(CELLS)


enter_network_namespace()
run_in(ServiceWorkspace, run_after_overwrite)
