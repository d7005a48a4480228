"""A cell that selects the newest S3 object by its time is restored with the earlier choice.

Symptom: after an older object is uploaded again, plain Python selects it, and `recell run` restores the cell with the
other object's data. The exit status is 0 and there is no notice.
Trigger: by default the cell compares `modified` of two empty _SUCCESS markers, and one is written again, which keeps its
ETag. With --listing it takes the greatest LastModified of `ls(detail=True)`, and the older object gets other content of
the same size, as an array of fixed shape does. The ETags of a listing, `ls(versions=True)` and the ContentType of `info`
are stale in the same way.
Cause (read from the code): tracing/observations/urls.py:_fetch_s3_version keeps only the ETag of `info`, and only the
names and sizes of a listing, whichever fields the work used.
Control: the new object also has another ETag and size.
Needs root, weed (SeaweedFS), unshare and ip.
"""

# cases: default --listing

import sys
import time

from tests.support.scenarios.s3_site import S3Site
from tests.support.scenarios.script import IS_CONTROL, enter_network_namespace, require_equal
from tests.support.scenarios.workspace import run_in

USES_LISTING = "--listing" in sys.argv
SELECTION = (
    'path = max(fs.ls("climate/means", detail=True), key=lambda item: item["LastModified"])["name"]'
    if USES_LISTING
    else 'path = "climate/means/" + max("ab", key=lambda run: fs.modified(f"climate/{run}/_SUCCESS"))'
)
CELLS = ["import s3fs", f"fs = s3fs.S3FileSystem()\n{SELECTION}\nprint(fs.cat(path).decode())"]


def run_after_upload(site):
    def upload_run(name, mean, marker=b""):
        site.file_system.pipe({f"climate/means/{name}": mean, f"climate/{name}/_SUCCESS": marker})
        time.sleep(1.2)  # LastModified has whole seconds.

    site.write_notebook(CELLS)
    upload_run("a", b"14.1")
    upload_run("b", b"14.5")
    require_equal(site.run_notebook()[0], "14.5", "the first output")
    upload_run("a", *((b"15.25", b"done") if IS_CONTROL else (b"15.2",)))
    return site.run_plain_python(CELLS), site.run_notebook()[0]


enter_network_namespace()
run_in(S3Site, run_after_upload)
