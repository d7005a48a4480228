"""After FSSPEC_S3_ENDPOINT_URL names another server, results that were read from the old server are restored.

Trigger: the endpoint comes from fsspec's configuration (FSSPEC_S3_ENDPOINT_URL, which s3fs documents), and changes
from a staging server to a production server with other content under the same key. No task is involved.
Cause: fsspec merges its configuration into `storage_options`, so tracing/observations/urls.py:make_url_subject saves
the old endpoint as if the cell had passed it, and `_fetch_s3_version` asks the old server. FSSPEC_* variables are
no inputs (tracing/environment/variables.py), so nothing else differs.
Control: the endpoint is set with AWS_ENDPOINT_URL.
"""

from tests.support.scenarios.object_server import ObjectServer
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.services import ServiceWorkspace
from tests.support.scenarios.workspace import run_in

CELLS = ["import fsspec", "print(fsspec.filesystem('s3').cat('bucket/input').decode())"]


def run_with_other_endpoint(workspace):
    variable = "AWS_ENDPOINT_URL" if IS_CONTROL else "FSSPEC_S3_ENDPOINT_URL"
    workspace.environment[variable] = ObjectServer({"bucket/input": b"staging data"}).url
    workspace.run_cells(CELLS)
    workspace.environment[variable] = ObjectServer({"bucket/input": b"production data"}).url
    return get_last_line(workspace.get_python_output("-c", "\n".join(CELLS))), workspace.run_cells(CELLS)


run_in(ServiceWorkspace, run_with_other_endpoint)
