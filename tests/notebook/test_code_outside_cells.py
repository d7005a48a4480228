"""Callbacks, completion, threads and programs: their effects are neither missed nor saved in another cell."""

import json

import pytest

from tests.notebook.test_jupyter_kernel import GATED_TASK, open_kernel, run_cells, save_notebook
from tests.support.cluster import wait_until
from tests.support.kernels import TIMEOUT
from tests.support.notebooks import Project

WAIT_FOR_FILE = "while not os.path.exists({path!r}):\n    time.sleep(0.01)"


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


def move_slider(kernel, execution, value):
    (model_id,) = [
        content["comm_id"]
        for kind, content in execution.outputs
        if kind == "comm_open" and content["data"]["state"]["_model_name"] == "IntSliderModel"
    ]
    update = {"comm_id": model_id, "data": {"method": "update", "state": {"value": value}}}
    kernel.client.shell_channel.send(kernel.client.session.msg("comm_msg", update))


@pytest.mark.parametrize(
    ("observer", "reader"),
    [
        ("lambda change: None", "slider.value"),
        ("functools.partial(lambda items, change: items.append(change.new), levels)", "levels[-1]"),
        ("helpers.store_level", "helpers.levels[-1]"),
    ],
)
def test_widget_message_changes_what_its_handlers_hold(project, observer, reader):
    project.write_file("helpers.py", "levels = [0]\ndef store_level(change): levels.append(change.new)")
    cells = [
        "import functools, helpers, ipywidgets\nlevels = [0]",
        f"slider = ipywidgets.IntSlider()\nslider.observe({observer}, 'value')",
        f"print({reader})",
    ]
    with open_kernel(project) as kernel:
        creation = run_cells(kernel, project, cells[:2])[1]
        for value in (3, 4):
            move_slider(kernel, creation, value)
            assert kernel.execute_cell(project.instrument_cell(cells[2]), "id2").text == f"{value}\n"
    assert project.run(cells).texts[2] == "0\n"


def test_cache_that_a_widget_callback_filled_hides_no_input(project):
    project.write_file("helpers.py", "import functools\nread = functools.cache(lambda: open('a.txt').read())")
    project.write_file("a.txt", "1")
    cells = [
        "import helpers, ipywidgets",
        "slider = ipywidgets.IntSlider()\n"
        "slider.observe(lambda change, read=helpers.read: read(), 'value')\ndel slider",
        "print(helpers.read())",
    ]
    with open_kernel(project) as kernel:
        move_slider(kernel, run_cells(kernel, project, cells[:2])[1], 1)
        kernel.execute_cell(project.instrument_cell(cells[2]), "id2")
    project.write_file("a.txt", "2")
    assert project.run(cells).texts[2] == "2\n"


@pytest.mark.parametrize("attribute", ["None", "(x for x in [])"])
def test_property_that_inspection_evaluated_hides_no_input(project, attribute):
    cells = [
        "import functools\nclass Site:\n    @functools.cached_property\n"
        "    def name(self): return open('a.txt').read()",
        f"site = Site()\nsite.other = {attribute}",
        "print(site.name)",
    ]
    project.write_file("a.txt", "1")
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells[:2])
        kernel.client.inspect("site", reply=True)
        assert kernel.execute_cell("%recell outdated").text == "Every cell is up to date\n"
        kernel.client.inspect("site.name.upper", reply=True)
        kernel.execute_cell(project.instrument_cell(cells[2]), "id2")
    project.write_file("a.txt", "2")
    project.check(cells)


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("history", ["_", "Out[2]"])
def test_mutation_through_a_history_variable_reaches_its_holder(project, history, is_restored):
    cells = ["table = {'rows': [1]}", "table", f"{history}['rows'].append(2)", "print(table)"]
    if is_restored:
        project.run([*cells[:2], cells[3]])
    with open_kernel(project) as kernel:
        assert run_cells(kernel, project, cells)[-1].text == "{'rows': [1, 2]}\n"
    project.check([*cells[:2], cells[3]])


def test_subshell_is_refused(project):
    with open_kernel(project) as kernel:
        assert (
            "kernel subshells" not in kernel.client.kernel_info(reply=True)["content"]["supported_features"]
        )
        kernel.client.control_channel.send(kernel.client.session.msg("create_subshell_request", {}))
        assert "no subshells" in kernel.client.get_control_msg(timeout=TIMEOUT)["content"]["evalue"]


@pytest.mark.parametrize(
    "registration",
    [
        "wait_for_gate.submit(1).add_done_callback(seen.append)",
        "recell.Executor().submit(wait_for_gate, 1).add_done_callback(fn=seen.append)",
        "seen = []\nwait_for_gate.submit(1).add_done_callback(lambda ref: seen.append(1))",
    ],
)
def test_cell_with_a_pending_completion_callback_is_not_saved(project, registration):
    gate = project.log_directory / "gate"
    cells = [GATED_TASK.format(gate=str(gate)) + "\nseen = []", registration]
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells)
        assert kernel.execute_cell("len(seen)").text == "0"
        gate.touch()
        wait_until(lambda: kernel.execute_cell("len(seen)").text == "1")
        wait_until(lambda: "runs every time" not in kernel.execute_cell("other = 1").status_text)
    assert 2 in project.run(cells).executed


def test_callback_that_runs_while_its_cell_awaits_tasks_finds_restored_variables(project):
    cells = [
        "import recell, time\nseen = []",
        "@recell.task(cache=False)\ndef pause(duration):\n    time.sleep(duration)\n    return duration",
        "pause.submit(0.5).add_done_callback(lambda ref: seen.append(1))\npause.submit(2);",
        "print(seen)",
    ]
    project.run(cells[:2])
    assert project.run(cells).texts[3] == "[1]\n"


def test_timer_callback_changes_what_it_holds_unless_it_is_cancelled(project):
    cells = ["import asyncio\nseen = []\nloop = asyncio.get_event_loop", "len(seen)"]
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells)
        execution = kernel.execute_cell("loop().call_later(3600, seen.append, 1).cancel()")
        assert "runs every time" not in execution.status_text
        kernel.execute_cell("loop().call_soon(seen.append, 1);")
        assert kernel.execute_cell(project.instrument_cell(cells[1]), "id1").text == "1"


@pytest.mark.parametrize(
    "starter",
    [
        "os.system('({command}) &');",
        "subprocess.Popen('{command}', shell=True);",
        "threading.Thread(target=os.system, args=['{command}'], daemon=True).start()",
    ],
)
def test_write_of_an_earlier_cells_job_is_not_saved_in_the_running_cell(project, starter):
    gate, done = (str(project.log_directory / name) for name in ("gate", "done"))
    project.write_file("a.txt", "old")
    imports = "import os, subprocess, threading, time"
    unrelated = f"open({gate!r}, 'w').close()\n" + WAIT_FOR_FILE.format(path=done)
    command = f"while [ ! -e {gate} ]; do sleep 0.01; done; cp a.txt copy.txt; touch {done}"
    # The pause lets the job make its first calls before its cell ends.
    project.run([imports, starter.format(command=command) + "\ntime.sleep(0.5)", unrelated])
    project.write_file("copy.txt", "new")
    assert project.run([imports, unrelated, "print(open('copy.txt').read())"]).texts[2] == "new\n"


def test_write_beside_an_idle_program_is_saved(project):
    cells = [
        "import subprocess\njob = subprocess.Popen('cat', stdin=subprocess.PIPE)",
        "open('a.txt', 'w').close()",
    ]
    project.run(cells)
    assert project.run(cells).executed == [1]


def test_user_expressions_of_a_restored_cell_have_its_values(project):
    cells = ["x = 1", "x = 2"]
    project.run(cells)
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells[:1])
        reply = kernel.client.execute(
            project.instrument_cell(cells[1]), user_expressions={"x": "x"}, reply=True
        )
        assert reply["content"]["user_expressions"]["x"]["data"]["text/plain"] == "2"


def test_interrupted_reader_of_pending_refs_stops_counting(project):
    gate = project.log_directory / "gate"
    cells = [GATED_TASK.format(gate=str(gate)), "refs = wait_for_gate.map([1])"]
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells)
        request_id = kernel.send_cell(project.instrument_cell("len(refs)\nCOUNT('waiting')\nrefs.result()"))
        wait_until(lambda: "waiting" in (project.log_directory / "executions.log").read_text())
        kernel.manager.interrupt_kernel()
        assert "as of" not in kernel.collect_execution(request_id).status_text
        assert "[3]" not in kernel.execute_cell("%recell status").text
        gate.touch()
        assert kernel.execute_cell("refs.result()").text == "[1]"


def test_widget_message_changes_a_variable_of_a_cell_that_awaits_its_tasks(project):
    gate = project.log_directory / "gate"
    cells = [
        GATED_TASK.format(gate=str(gate)) + "\nimport ipywidgets",
        "levels = []\nipywidgets.IntSlider().observe(levels.append, 'value')\nwait_for_gate.submit(1);",
        "print(len(levels))",
    ]
    with open_kernel(project) as kernel:
        move_slider(kernel, run_cells(kernel, project, cells)[1], 1)
        assert kernel.execute_cell(project.instrument_cell(cells[2]), "id2").text == "1\n"
        gate.touch()


def test_cell_that_awaits_its_tasks_saves_no_value_that_a_thread_can_change(project):
    gate = project.log_directory / "gate"
    cells = [
        GATED_TASK.format(gate=str(gate)) + "\nimport threading",
        "levels = [1]\n"
        "threading.Thread(target=lambda items: time.sleep(300), args=[levels], daemon=True).start()\n"
        "ref = wait_for_gate.submit(1)",
    ]
    save_notebook(project, cells)
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells)
        gate.touch()
        wait_until(lambda: "Cell 2: has not run" not in kernel.execute_cell("%recell outdated").text)
    shown = json.loads(project.run_command("show", project.name, "--json", "--cell", "2").stdout)
    assert "background work" in str(shown["variables"]["levels"])


def test_late_output_of_tasks_belongs_to_the_cell_that_submitted_them(project):
    gate = project.log_directory / "gate"
    definition = GATED_TASK.format(gate=str(gate)).replace("return index", "print('task', index)")
    cells = [definition, "refs = wait_for_gate.map([1, 2])", "print(len(refs.result()))"]
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells[:2])
        gate.touch()
        assert kernel.execute_cell(project.instrument_cell(cells[2]), "id2").text == "2\n"
        wait_until(lambda: "has 3 cell" in kernel.execute_cell("%recell status").text)
    result = project.run(cells)
    assert (result.executed, result.texts[1:]) == ([], ["task 1\ntask 2\n", "2\n"])
