"""Tasks that read a private bucket are never reused unless the worker's own environment has the credentials.

Trigger: the cluster was started without AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. The user has both in the
environment, so the client's default credential chain and the tasks' reads work. Every run executes every task
again and gives the false reason "read s3://..., which then changed".
Cause: the worker process, not the task process, resolves the task's observations
(tracing/observations/resolution.py:_resolve_urls). observations/urls.py:_fetch_s3_version uses that process's own
environment instead of the view's, and a failed check counts as a change.
Control: the cluster is started with the user's credentials.
"""

import json

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.services import ServiceWorkspace
from tests.support.scenarios.workspace import run_in

CELLS = [
    "import fsspec, recell\n@recell.task\ndef read_part(index):\n"
    "    return fsspec.filesystem('s3').cat_file(f'bucket/part-{index}')",
    "print(read_part.map(range(4)).result())",
]


def count_executions(workspace):
    server, environment, directory = workspace.server, workspace.environment, workspace.root / "cluster"
    server.objects.update({f"bucket/part-{index}": b"x" for index in range(4)})
    server.intercept_request = lambda handler: (
        "Authorization" not in handler.headers and handler.send_body(403)
    )
    names = [] if IS_CONTROL else ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]
    credentials = {name: environment.pop(name) for name in names}
    workspace.require_process("recell", "cluster", "up", "--dir", directory, "--stores", 1, "--workers", 1)
    environment.update(credentials, RECELL_CLUSTER=str(directory / "cluster.toml"))
    counts, report_path = [], workspace.root / "report.json"
    for _ in range(3):
        workspace.run_cells(CELLS, "--report", report_path)
        counts.append(sum(cell["tasks"]["executed"] for cell in json.loads(report_path.read_text())["cells"]))
    return "three runs execute [4, 0, 0] tasks", f"three runs execute {counts} tasks"


run_in(ServiceWorkspace, count_executions)
