"""Open bugs of docs/known-issues.md. Each test also runs without the bug's trigger, and then passes.

With the trigger, only the last assertion is expected to fail. After a fix, move the test to its subject.
"""

import json
import os
import shutil
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from recell.notebook.replay.lineage import MAX_CHEAP_DURATION
from recell.tracing.seccomp.kernel import supports_notification
from tests.dask_integration.test_variable_boundaries import WRITE_INPUT, build_cells
from tests.server.test_batch_workers import build_cluster_cell, pending_project  # noqa: F401
from tests.support.http_server import run_http_server
from tests.support.notebooks import Project

# ruff: noqa: F811

SQUARE_TASK = (
    "import recell\n@recell.task\ndef compute_square(value):\n    COUNT('task')\n    return value**2"
)

pytestmark = [
    pytest.mark.skipif(
        "RECELL_TEST_KNOWN_BUGS" not in os.environ, reason="`.ci/run known-bugs` runs these tests"
    ),
    pytest.mark.full_environment,
    pytest.mark.parametrize("has_trigger", [False, True], ids=["control", "trigger"]),
]


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


@pytest.fixture
def expect_failure(request, has_trigger):
    def apply_marker(reason):
        request.applymarker(pytest.mark.xfail(has_trigger, strict=True, raises=AssertionError, reason=reason))

    return apply_marker


def run_script(project, source):
    """Return the script's standard output, and the number of executions of `COUNT('task')`."""
    output = project.run_python(project.write_file("script.py", source)).stdout
    return output, project.take_counts()[1]["task"]


def test_cell_that_sets_the_dask_pool_is_restored(project, has_trigger, expect_failure):
    setting = "dask.config.set(pool=ThreadPoolExecutor(2))"
    source = f"{setting};" if has_trigger else f"with {setting}: pass"
    project.run(["import dask\nfrom concurrent.futures import ThreadPoolExecutor", source])
    result = project.run()
    expect_failure("a pool cannot be saved")
    assert result.executed == [], result.get_reason(2)


@pytest.mark.parametrize("handler_index", [2, 3], ids=["same cell", "later cell"])
def test_cell_whose_signal_handler_ran_is_restored(project, has_trigger, expect_failure, handler_index):
    if not supports_notification():
        pytest.skip("the kernel has no seccomp notifications")
    project.environment["RECELL_TRACER"] = "seccomp"
    setup = "signal.signal(signal.SIGALRM, lambda *_: None);"
    if not has_trigger:
        setup += "signal.siginterrupt(signal.SIGALRM, False);"
    statements = [setup, "signal.raise_signal(signal.SIGALRM)"]
    project.run(["import signal", *(["\n".join(statements)] if handler_index == 2 else statements)])
    result = project.run()
    expect_failure("a handler without SA_RESTART can fail a traced system call")
    assert result.executed == [], result.get_reason(handler_index)


def test_task_is_reused_after_a_call_of_vars(project, has_trigger, expect_failure):
    cells = [
        "import os, recell",
        "@recell.task\ndef get_name():\n    COUNT('task')\n    return os.path.basename('a/b')",
    ]
    assert project.run([*cells, "print(get_name.submit().result())"]).counts["task"] == 1
    function = "vars" if has_trigger else "dir"
    result = project.run([*cells, f"names = list({function}(os))\nprint(get_name.submit().result())"])
    assert result.texts[-1] == "b\n"
    expect_failure("the sets os.supports_* count as changed settings")
    assert result.counts["task"] == 0


def test_notebook_reuses_a_scripts_task_with_a_conditional_import(project, has_trigger, expect_failure):
    imports = "import recell\n" + ("if recell:\n    import math" if has_trigger else "import math")
    definition = "@recell.task\ndef compute_root():\n    COUNT('task')\n    return math.sqrt(4)"
    cells = [imports, definition, "print(compute_root.submit().result())"]
    assert run_script(project, "\n".join(cells)) == ("2.0\n", 1)
    result = project.run(cells)
    assert result.texts[-1] == "2.0\n"
    expect_failure("CPython compiles the call differently in the script")
    assert result.counts["task"] == 0


def test_colleague_with_another_tempdir_reuses_a_task(project, has_trigger, expect_failure):
    counts = []
    for user in (project, project.copy_for_colleague()):
        (directory := user.root / f"{user.directory.name}-scratch").mkdir()
        assignment = f"tempfile.tempdir = {str(directory)!r}"
        if not has_trigger:
            user.environment["TMPDIR"], assignment = str(directory), "pass"
        definition = "@recell.task\ndef get_prefix():\n    COUNT('task')\n    return tempfile.gettempprefix()"
        result = user.run(
            ["import recell, tempfile", assignment, definition, "print(get_prefix.submit().result())"]
        )
        assert result.texts[-1] == "tmp\n"
        counts.append(result.counts["task"])
    assert counts[0] == 1
    expect_failure("tempfile.tempdir is a setting of every task that names tempfile")
    assert counts[1] == 0


def test_colleague_reuses_a_download_whose_url_contains_a_variable(project, has_trigger, expect_failure):
    name = "sea-surface-temperature"
    colleague = project.copy_for_colleague()
    project.environment["PROJECT"] = name if has_trigger else "precipitation-extremes"
    with run_http_server({f"/{name}.txt": b"14"}) as base_url:
        source = (
            "import fsspec, recell\n@recell.task\ndef download_file(url):\n    COUNT('task')\n"
            "    return fsspec.filesystem('http').cat_file(url)\n"
            f"print(download_file.submit('{base_url}/{name}.txt').result())"
        )
        assert run_script(project, source) == ("b'14'\n", 1)
        output, count = run_script(colleague, source)
    assert output == "b'14'\n"
    expect_failure("the URL is encrypted under the value of PROJECT")
    assert count == 0


def test_summary_does_not_change_a_statsmodels_result(project, has_trigger, expect_failure):
    pytest.importorskip("statsmodels")
    fit = (
        "from statsmodels.regression.linear_model import OLS\n"
        "fit = OLS([index**2 % 7 for index in range(30)], list(range(30))).fit()"
    )
    definition = (
        "import recell\n@recell.task\ndef count_rows(fit):\n    COUNT('task')\n    return int(fit.nobs)"
    )
    submission = "print(count_rows.submit(fit).result())"
    statement = "fit.summary();" if has_trigger else "fit.rsquared;"
    result = project.run([fit, definition, submission, f"{statement}\n{submission}"])
    assert result.texts[2:] == ["30\n"] * 2
    expect_failure("summary() adds attributes to the result")
    assert result.counts["task"] == 1


def test_invalidated_cell_reuses_the_tasks_of_other_variables(project, has_trigger, expect_failure):
    submission = "print(compute_square.submit(value).result())"
    assert project.run([SQUARE_TASK, "compute_square.submit(2).result()"]).counts["task"] == 1
    assert project.run([SQUARE_TASK, "value = 3", submission]).counts["task"] == 1
    if has_trigger:
        project.run_command("invalidate", project.name, "--cell", 3)
    result = project.run([SQUARE_TASK, "value = 2", submission])
    assert result.texts[-1] == "4\n"
    expect_failure("the marker forces the cell in its own notebook for any variables")
    assert result.counts["task"] == 0


def test_cell_next_to_a_deleted_invalidated_cell_reuses_its_tasks(project, has_trigger, expect_failure):
    cells = [f"print(compute_square.submit({value}).result())" for value in (2, 3)]
    assert project.run([SQUARE_TASK, *cells]).counts["task"] == 2
    if has_trigger:
        project.run_command("invalidate", project.name, "--cell", 2)
    result = project.run([SQUARE_TASK, f"{cells[1]}\nprint('edited')"])
    assert result.texts[-1] == "9\nedited\n"
    expect_failure("the edited cell cannot be distinguished from an edit of the invalidated one")
    assert result.counts["task"] == 0


def test_cell_below_an_edited_slurm_cluster_is_restored(pending_project, has_trigger, expect_failure):
    setup, cell = build_cluster_cell([]), "print(Client.__name__, dask.utils.format_bytes(1))"
    setup = f"import dask\n{setup}"
    if pending_project.run([setup, cell]).report["cells"][1]["wall_s"] >= MAX_CHEAP_DURATION:
        pytest.skip("cell 2 took longer than MAX_CHEAP_DURATION")
    result = pending_project.run([setup.replace("jobs=1", "jobs=2") if has_trigger else setup, cell])
    assert result.texts[-1] == "Client 1 B\n"
    expect_failure("the edited cell gives its libraries another lineage")
    assert 2 not in result.executed, result.get_reason(2)


class S3ObjectHandler(BaseHTTPRequestHandler):
    """A mock of S3 with one constant object, because the known-bugs stage has no S3 server."""

    protocol_version = "HTTP/1.1"

    def do_HEAD(self, content_length=1):
        self.send_response(200)
        self.send_header("ETag", '"1"')
        self.send_header("Content-Length", str(content_length))
        self.end_headers()

    def do_PUT(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.do_HEAD(content_length=0)


def test_cell_that_writes_to_s3_with_a_property_is_restored(project, has_trigger, expect_failure):
    option = ", ContentType='text/plain'" if has_trigger else ""
    with ThreadingHTTPServer(("127.0.0.1", 0), S3ObjectHandler) as server:
        project.environment |= {
            "AWS_ACCESS_KEY_ID": "test-access-key",
            "AWS_SECRET_ACCESS_KEY": "test-secret-key",
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}",
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "no_proxy": "127.0.0.1",
        }
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        try:
            project.run(["import fsspec", f"fsspec.filesystem('s3').pipe_file('bucket/a', b'1'{option});"])
            result = project.run()
        finally:
            server.shutdown()
    expect_failure("an ETag does not cover an object's properties")
    assert result.executed == [], result.get_reason(2)


def test_pool_cell_is_restored_after_a_change_during_its_start(project, has_trigger, expect_failure):
    pytest.importorskip("joblib")
    # The starting process creates __pycache__ between two imports, as a concurrent process can.
    (site_directory := project.root / "site").mkdir()
    (site_directory / "sitecustomize.py").write_text(
        "import os, sys\n"
        "def create_cache_directory(event, arguments):\n"
        "    if event == 'import' and arguments[0] == 'multiprocessing.context':\n"
        "        os.makedirs('__pycache__', exist_ok=True)\n"
        "if 'popen_loky' in ' '.join(sys.orig_argv):\n"
        "    sys.addaudithook(create_cache_directory)"
    )
    project.environment["PYTHONPATH"] = str(site_directory)
    if not has_trigger:
        (project.directory / "__pycache__").mkdir()
    source = "with loky.ProcessPoolExecutor(1) as pool:\n    print(pool.submit(abs, -1).result())\ndel pool"
    assert project.run(["from joblib.externals import loky", source]).texts[-1] == "1\n"
    assert (project.directory / "__pycache__").is_dir()
    assert project.run().executed == []
    project.write_file("notes.txt", "")
    result = project.run()
    expect_failure("a starting process has no hook that marks its second listing as a module search")
    assert result.executed == [], result.get_reason(2)


def test_cell_that_lists_the_namespace_is_restored(project, has_trigger, expect_failure):
    source = "print('limit' in dict(globals().items()))" if has_trigger else "print(limit > 0)"
    project.run(["limit = 1", "unused = 1", source])
    result = project.run(["limit = 1", "unused = 2", source])
    assert result.texts[-1] == "True\n"
    expect_failure("a listing of the namespace reads every variable")
    assert result.executed == [2], result.get_reason(3)


def test_editable_bundle_omits_the_input_of_reused_work(project, has_trigger, expect_failure):
    cells = build_cells("derived = tas.rolling(time=3).mean()", 0.5)
    project.run_python("-c", WRITE_INPUT.replace("rng(0)", f"rng({100 + has_trigger})"))
    if has_trigger:
        other_project = Project(project.root / "other")
        shutil.copytree(project.directory, other_project.directory, dirs_exist_ok=True)
        other_project.run(cells)
    project.run(cells)
    options = ["--thin", "--editable-from", "4", "--dry-run", "--json"]
    process = project.run_command("export", project.name, project.root / "bundle", *options)
    inputs = json.loads(process.stdout)["inputs"]
    [chunk] = [item for item in inputs if item["path"] == "data.zarr/tas/c/0/0/0"]
    expect_failure("the export does not attribute the reused tasks to the variable's saved blocks")
    assert chunk["size"] is None


def test_unrelated_gather_ignores_a_changed_input(project, has_trigger, expect_failure):
    project.write_file("counts.csv", "1\n2\n")
    project.run(["import dask.dataframe as dd", "column = dd.read_csv('counts.csv', names=['n']).n"])
    source = f"""
import dask, distributed, os, recell
from recell.formats.errors import InputChangedError

touch_input = dask.delayed(lambda total: {has_trigger} and os.utime('counts.csv', (1, 1)))
total = dask.delayed(int)(recell.load_checkpoint({project.name!r})['column'].sum())
options = dict(processes=False, dashboard_address=None, host='127.0.0.1', protocol='tcp')
with distributed.Client(n_workers=1, threads_per_worker=2, **options) as client:
    distributed.wait(future := client.compute(touch_input(total)))
    try:
        print(client.gather(client.submit(abs, -1)))
    except InputChangedError:
        print('InputChangedError')
"""
    output = project.run_python("-c", source).stdout
    assert output in ("1\n", "InputChangedError\n")
    expect_failure("only the scheduler knows which results derive from the failed computation")
    assert output == "1\n"
