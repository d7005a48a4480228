"""A listing from s3fs's cache is saved under the version of the present listing, so a restart does not correct it.

Symptom: after a file is added to a prefix, a cell that runs again computes a wrong mean from an outdated listing. Under
ipykernel a restart corrects that. Here the wrong mean is restored in a new kernel and by `recell run`, with no notice.
Trigger: one cell lists a prefix through two instances of S3FileSystem with the same public options. Here they are that of
a URL in `dd.read_csv`, and the user's `S3FileSystem(anon=False)`. s3fs keeps one listings cache per instance.
Cause (read from the code): tracing/hooks/network.py:_record_version clears `file_system.dircache` only if the subject is
not yet in `state.url_versions`. The second instance has the same subject, so it answers from the cache of earlier work.
Control: the user's `S3FileSystem()` has no option, so fsspec returns the same instance as for the URL.
Needs root, weed (SeaweedFS), unshare and ip.
"""

from tests.support.scenarios.s3_site import S3Site
from tests.support.scenarios.script import IS_CONTROL, enter_network_namespace, require_equal
from tests.support.scenarios.workspace import run_in

CELLS = [
    "import dask.dataframe as dd, s3fs",
    f"""fs = s3fs.S3FileSystem({"" if IS_CONTROL else "anon=False"})
total = dd.read_csv("s3://climate/stations/*.csv")["mean"].sum().compute()
print(total / len(fs.glob("climate/stations/*.csv")))""",
]


def run_after_new_object(site):
    site.file_system.pipe({f"climate/stations/{name}.csv": b"mean\n10\n" for name in "ab"})
    site.write_notebook(CELLS)
    kernel = site.start_kernel()
    require_equal(kernel.execute_cells(CELLS).output, "10.0", "the first output")
    site.file_system.pipe("climate/stations/c.csv", b"mean\n40\n")
    reply = kernel.execute_cell(CELLS[1], "cell-2")  # ipykernel would use the cache here too.
    print(reply.output, reply.status_line)
    kernel.stop_kernel()
    reply = site.start_kernel().execute_cells(CELLS)
    print(reply.output, reply.status_line)
    return [site.run_plain_python(CELLS)] * 2, [reply.output, site.run_notebook()[0]]


enter_network_namespace()
run_in(S3Site, run_after_new_object)
