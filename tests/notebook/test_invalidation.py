"""`invalidate` reaches the tasks that outlived their callers, and counts each task once."""

import json

import pytest

from tests.support.cluster import wait_until
from tests.support.kernels import start_kernel
from tests.support.notebooks import Project

# `query_database` reads an unobserved input. `hold_value` runs until the file `gate` exists.
DEFINITIONS = """import os, pathlib, time, recell
signals = pathlib.Path({!r})
def wait_for_file(name):
    while not (signals / name).exists():
        time.sleep(0.02)
@recell.task
def query_database():
    return (signals / "database").read_text()
@recell.task
def hold_value(is_nested):
    value = query_database.submit().result() if is_nested else query_database()
    (signals / "started").touch()
    wait_for_file("gate")
    return value
@recell.task
def compute_unrelated():
    COUNT("unrelated")
@recell.task
def abandon_call():
    ref = hold_value.submit({})
    if not (signals / "gate").exists():
        wait_for_file("started")
        {}
    return ref.result()"""
CALL = "try:\n    print({})\nexcept BaseException:\n    print('failed')"
TASK_CALL = "abandon_call.submit().result()"
# Each attempt after a crash finds `started` at once, so it first waits until its call has a fingerprint.
CRASH = "recell.task(lambda: 0).submit().result(); os._exit(1)"


@pytest.fixture
def own_cluster(create_cluster):
    return create_cluster(stores=1, workers=3)


@pytest.fixture
def project(own_cluster, tmp_path):
    project = Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(own_cluster.cluster_file)
    return project


def run_failing_notebook(project, is_nested, statement, call):
    (project.log_directory / "database").write_text("old")
    definitions = DEFINITIONS.format(str(project.log_directory), is_nested, statement)
    cells = [definitions, CALL.format(call)]
    assert project.run([*cells, "compute_unrelated.submit().result()"]).texts[1] == "failed\n"
    (project.log_directory / "database").write_text("new")
    return cells


@pytest.mark.parametrize(
    ("is_nested", "statement", "call"),
    [
        (True, "raise ValueError", TASK_CALL),
        (False, CRASH, TASK_CALL),
        (True, CRASH, TASK_CALL),
        (True, "ref.cancel()", "abandon_call()"),
    ],
)
def test_invalidate_discards_the_results_of_unfinished_calls(
    own_cluster, project, is_nested, statement, call
):
    cells = run_failing_notebook(project, is_nested, statement, call)
    (project.log_directory / "gate").touch()
    wait_until(lambda: not own_cluster.get_statuses()["store-0"]["metrics"].get("queue_claimed_tasks"))
    project.run_command("invalidate", project.name, "--cell", "2")
    result = project.run([*cells, "print(compute_unrelated.submit().result())"])
    assert (result.texts[1], result.counts) == ("new\n", {})


@pytest.mark.parametrize("edit", ["", "\npass"])
def test_invalidate_discards_the_result_of_a_task_that_is_still_running(project, edit):
    definitions, call = run_failing_notebook(project, True, CRASH, TASK_CALL)
    project.run_command("invalidate", project.name, "--cell", "2")
    (project.log_directory / "gate").touch()
    assert project.run([definitions, call + edit]).texts[1] == "new\n"


POOL_DEFINITIONS = """import multiprocessing, pathlib, recell
@recell.task
def query_database(index):
    COUNT("query")
    return pathlib.Path({!r}).read_text()
def submit_queries():
    return set(query_database.map(range(60)).result())
def create_pool():
    return multiprocessing.get_context("fork").Pool(1)
@recell.task
def use_pool():
    with create_pool() as pool:
        return pool.apply(submit_queries) | pool.apply(submit_queries)"""


@pytest.mark.parametrize("is_forced", [False, True])
@pytest.mark.parametrize(
    ("setup", "call"),
    [
        ("pass", "use_pool()"),
        ("pass", "use_pool.submit().result()"),
        ("function, pool = submit_queries, create_pool()", "pool.apply(submit_queries)"),
    ],
)
def test_tasks_of_a_forked_process_are_discarded(project, setup, call, is_forced):
    database = project.log_directory / "database"
    cells = [POOL_DEFINITIONS.format(str(database)), setup, f"print(*{call})"]
    database.write_text("old")
    project.run(cells)
    database.write_text("new")
    if not is_forced:
        project.run_command("invalidate", project.name, "--cell", "3")
    result = project.run([*cells[:2], f"%%recell force\nprint(*list({call}))"] if is_forced else cells)
    assert (result.texts[2], result.counts) == ("new\n", {"query": 60})
    result = project.run(cells)
    assert (result.texts[2], result.counts) == ("new\n", {})


def invalidate_pool_cell(project):
    """Return cells of which the fourth is invalidated. The second and the last have tasks of their own."""
    database = project.log_directory / "database"
    cells = [
        POOL_DEFINITIONS.format(str(database)) + "\ncount_call = recell.task(lambda name: COUNT(name))",
        "count_call.submit('above').result()",
        "separator = 0",
        "print(*use_pool())",
        "separator = 0",
        "count_call.submit('below').result()",
    ]
    database.write_text("old")
    project.run(cells)
    database.write_text("new")
    project.run_command("invalidate", project.name, "--cell", "4")
    return cells


@pytest.mark.parametrize(
    "replacements",
    [["print(*sorted(use_pool()))"], ["title = 1", "print(*sorted(use_pool()))"]],
    ids=["edit", "split"],
)
def test_only_the_replacements_of_an_edited_cell_are_forced(project, replacements):
    definitions, above, _, call, separator, below = invalidate_pool_cell(project)
    prefix, suffix = [definitions, above + "; pass", separator], [separator, below + "; pass"]
    result = project.run([*prefix, *replacements, *suffix])
    assert (result.texts[-3], result.counts) == ("new\n", {"query": 60})
    # Neither a further edit nor the original source executes the tasks again.
    for source in (f"{call}; count_call.submit('below').result();", call):
        result = project.run([*prefix, source, *suffix])
        assert (result.texts[3], result.counts) == ("new\n", {})


def test_edited_cell_is_forced_after_a_failure_and_a_move(project):
    definitions, above, _, _, separator, below = invalidate_pool_cell(project)
    project.run([definitions, above, "print(*use_pol())", separator, below], exit_code=1)
    result = project.run([definitions, above, separator, below, "print(*sorted(use_pool()))"])
    assert (result.texts[4], result.counts) == ("new\n", {"query": 60})


def test_edit_of_another_cell_is_not_forced(project):
    cells = invalidate_pool_cell(project)
    cells[1] += "; pass"
    result = project.run(cells)
    assert (result.texts[3], result.counts) == ("new\n", {"query": 60})


def test_unsaved_edit_in_a_kernel_is_forced(project):
    cells = invalidate_pool_cell(project)
    notebook = json.loads(project.notebook_path.read_text()) | {"nbformat_minor": 5}
    for index, cell in enumerate(notebook["cells"]):
        cell["id"] = f"id{index}"
    project.notebook_path.write_text(json.dumps(notebook))
    names = {"RECELL_NAME": project.name, "JPY_SESSION_NAME": str(project.notebook_path)}
    with start_kernel(project.directory, project.environment | names) as kernel:
        kernel.execute_cell("".join(notebook["cells"][0]["source"]), "id0")
        assert "1 reused" in kernel.execute_cell(cells[1] + "; pass", "id1").status_text
        assert kernel.execute_cell("print(*sorted(use_pool()))", "id3").text == "new\n"


def test_cell_that_handles_a_failed_task_is_forced_only_once_for_other_variables(project):
    definitions = (
        "import recell\n@recell.task\ndef invert(value):\n    COUNT(str(value))\n    return 1 / value"
    )
    call = "for ref in invert.map([0, n]):\n    try: ref.result()\n    except ZeroDivisionError: pass"
    project.run([definitions, "n = 2", call])
    project.run([definitions, "n = 1", call])
    project.run_command("invalidate", project.name, "--cell", "3")
    assert project.run().counts["1"] == 1
    assert project.run().counts["1"] == 0
    assert project.run([definitions, "n = 2", call]).counts["2"] == 0


SUBPROCESS_DEFINITIONS = """import pathlib, subprocess, sys, recell
script = {!r}
def start_client():
    return subprocess.Popen([sys.executable, "-c", script], stdin=-1, stdout=-1, text=True)
def run_client():
    return start_client().communicate("\\n")[0]"""


@pytest.mark.parametrize("is_forced", [False, True])
@pytest.mark.parametrize(
    ("setup", "call"),
    [
        ("pass", "run_client()"),
        ("pass", "recell.task(run_client).submit().result()"),
        ("process = start_client()", "process.communicate('\\n')[0]"),
    ],
)
def test_tasks_of_a_subprocess_are_discarded(project, setup, call, is_forced):
    database = project.log_directory / "database"
    script = (
        f"import os, recell\nos.environ.update({project.environment})\ninput()\n"
        f"print(recell.task(lambda: open({str(database)!r}).read()).submit().result())"
    )
    cells = [SUBPROCESS_DEFINITIONS.format(script), setup, f"print({call}.strip())"]
    database.write_text("old")
    project.run(cells)
    database.write_text("new")
    if not is_forced:
        project.run_command("invalidate", project.name, "--cell", "3")
    assert (
        project.run([*cells[:2], f"%%recell force\nprint(*{call}.split())"] if is_forced else cells).texts[2]
        == "new\n"
    )
    database.write_text("newer")
    assert project.run(cells).texts[2] == "new\n"


def test_execution_after_invalidate_keeps_the_results_that_were_recomputed_since(project):
    definitions = "import pathlib, recell\ncount_call = recell.task(lambda index: COUNT('task'))"
    stop_path = project.log_directory / "stop"
    source = f"""import multiprocessing
count_call.submit(0).result()
def submit_call(): count_call.submit(1).result()
process = multiprocessing.get_context("fork").Process(target=submit_call)
process.start(), process.join()
assert not pathlib.Path({str(stop_path)!r}).exists()
del process"""
    assert project.run([definitions, source]).counts == {"task": 2}
    project.run_command("invalidate", project.name, "--cell", "2")
    assert project.copy_for_colleague().run([definitions, "count_call.submit(0).result()"]).counts == {
        "task": 1
    }
    stop_path.touch()
    assert project.run(exit_code=1).counts == {"task": 1}
    stop_path.unlink()
    assert project.run().counts == {}


def test_invalidate_counts_a_task_of_several_executions_once(project):
    source = """import os, recell
values = recell.task(lambda index: COUNT("task")).map(range(3)).result()
if not os.path.exists("output.txt"):
    with open("output.txt", "w") as file:
        file.write("text")"""
    project.run([source])
    assert project.run().executed == [1]
    assert " 3 task results" in project.run_command("invalidate", project.name, "--cell", "1").stdout


def test_execution_after_invalidate_keeps_a_nested_result_that_was_recomputed_since(project):
    definitions = "import recell\ncount_call = recell.task(lambda: COUNT('task'))"
    call = "count_call.submit().result()"
    project.run([definitions, f"recell.task(lambda: {call}).submit().result()"])
    project.run_command("invalidate", project.name, "--cell", "2")
    assert project.copy_for_colleague().run([definitions, call]).counts == {"task": 1}
    result = project.run()
    assert (result.executed, result.counts) == ([2], {})
