"""The recell kernel, driven over the Jupyter protocol."""

import contextlib
import importlib.metadata
import json
import sqlite3
import time

import pytest

from tests.support.cluster import wait_until
from tests.support.kernels import RESERVED_PORT_VARIABLES, TIMEOUT, start_kernel
from tests.support.notebooks import Project, build_notebook
from tests.support.serialization import install_library

GATED_TASK = """import os, time, recell
@recell.task
def wait_for_gate(index):
    COUNT(f'task {{index}}')
    while index and not os.path.exists({gate!r}):
        time.sleep(0.01)
    return index"""
# Runs the kernel with a shell channel thread that is descheduled before it sends each reply.
DELAYED_REPLIES = """import runpy, sys, time
from ipykernel.subshell_manager import SubshellManager
send_reply = SubshellManager._send_on_shell_channel
SubshellManager._send_on_shell_channel = lambda *arguments: (time.sleep(0.3), send_reply(*arguments))
runpy.run_module(sys.argv.pop(1), run_name='__main__', alter_sys=True)"""


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


def open_kernel(project):
    names = {"RECELL_NAME": project.name, "JPY_SESSION_NAME": str(project.notebook_path)}
    return start_kernel(project.directory, project.environment | names)


def run_cells(kernel, project, cells):
    return [
        kernel.execute_cell(project.instrument_cell(cell), f"id{index}") for index, cell in enumerate(cells)
    ]


def save_notebook(project, cells):
    notebook = build_notebook([project.instrument_cell(cell) for cell in cells]) | {"nbformat_minor": 5}
    for index, cell in enumerate(notebook["cells"]):
        cell["id"] = f"id{index}"
    project.notebook_path.write_text(json.dumps(notebook))


def test_restart_restores_cells_with_their_outputs(project):
    start = [
        "import matplotlib.pyplot as plt\ndata = [1, 5]",
        "plt.plot(data);",
        "%time print('a')\nsum(data)",
    ]
    with open_kernel(project) as kernel:
        first = run_cells(kernel, project, [*start, "limit = 1", "max(data) - limit"])
    project.take_counts()
    with open_kernel(project) as kernel:
        second = run_cells(kernel, project, [*start, "limit = 2", "max(data) - limit"])
    assert project.take_counts()[0] == [4, 5]
    assert [execution.text for execution in second] == [*(execution.text for execution in first[:4]), "3"]
    assert second[1].outputs[0][1]["data"]["image/png"] == first[1].outputs[0][1]["data"]["image/png"]
    assert "timings replayed" in second[2].status_text
    assert "limit: 1 -> 2" in second[4].status_text
    assert [execution.reply["execution_count"] for execution in second] == [1, 2, 3, 4, 5]


def test_kernel_and_command_line_share_results(project):
    cells = ["import numpy as np\nx = np.arange(3)", "print(x.sum())"]
    project.run(cells[:1])
    with open_kernel(project) as kernel:
        assert [execution.status for execution in run_cells(kernel, project, cells)] == [
            "restored",
            "executed",
        ]
    assert "x" in json.loads(project.run_command("show", project.name, "--json").stdout)["variables"]
    project.check(cells, executed=[])


def test_error_of_a_locked_history_database_is_no_output_of_the_cell(project, tmp_path):
    project.environment["IPYTHONDIR"] = str(tmp_path / "ipython")
    gate = project.log_directory / "gate"
    cells = ["import os, time", f"while not os.path.exists('{gate}'):\n    time.sleep(0.01)\nprint(1)"]
    log_path = project.log_directory / "kernel.log"
    with (
        log_path.open("w") as log,
        start_kernel(project.directory, project.environment, stderr=log) as kernel,
    ):
        run_cells(kernel, project, cells[:1])
        path = tmp_path / "ipython/profile_default/history.sqlite"
        with contextlib.closing(sqlite3.connect(path, timeout=TIMEOUT)) as database:
            database.execute("BEGIN EXCLUSIVE")
            request_id = kernel.send_cell(project.instrument_cell(cells[1]))
            wait_until(lambda: "database is locked" in log_path.read_text())
        gate.touch()
        assert kernel.collect_execution(request_id).text == "1\n"
    project.check(cells, executed=[])


def test_request_that_arrives_while_a_reply_is_being_sent_is_executed(project, tmp_path):
    (script_path := tmp_path / "delayed_replies.py").write_text(DELAYED_REPLIES)
    with start_kernel(project.directory, project.environment, launcher=script_path) as kernel:
        kernel.execute_cell("x = 6")
        request_id = kernel.client.kernel_info()
        while kernel.client.get_iopub_msg(timeout=TIMEOUT)["parent_header"].get("msg_id") != request_id:
            pass
        time.sleep(0.1)
        assert kernel.execute_cell("x * 7").text == "42"


def test_repeated_and_failed_cells_behave_as_in_ipykernel(project):
    with open_kernel(project) as kernel:
        run_cells(kernel, project, ["items = []"])
        kernel.execute_cell("items.append(1)", "append")
        assert "its own earlier run" in kernel.execute_cell("items.append(1)", "append").status_text
        kernel.execute_cell("items.append(2)\n1 / 0", expected_status="error")
        kernel.execute_cell("items = (", expected_status="error")
        assert kernel.execute_cell("items").text == "[1, 1, 2]"
        assert kernel.execute_cell("import asyncio\nawait asyncio.sleep(0, len(items))").text == "3"


def test_second_pass_restores_classes_and_resized_arrays(project):
    cells = [
        "import numpy as np\nclass Box:\n    count = 0",
        "box, values = Box(), np.arange(3)",
        "type(box).count += 1; values.resize(4)",
    ]
    with open_kernel(project) as kernel:
        for expected in ([1, 2, 3], []):
            run_cells(kernel, project, cells)
            assert project.take_counts()[0] == expected
        assert kernel.execute_cell("values.resize(5); print(Box.count, values)").text == "1 [0 1 2 0 0]\n"


def test_restored_variables_support_completion_inspection_and_tracebacks(project):
    cells = ["temperatures = {'a': 1}\ntime = 5", "def divide(x):\n    'Divides by zero.'\n    return x / 0"]
    project.run(cells)
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells)
        client = kernel.client
        assert "temperatures" in client.complete("tempe", reply=True)["content"]["matches"]
        assert "keys" in str(client.complete("temperatures.ke", reply=True)["content"]["matches"])
        assert "Divides by zero" in client.inspect("divide", reply=True)["content"]["data"]["text/plain"]
        assert kernel.execute_cell("time").text == "5"
        kernel.execute_cell("%colors nocolor")
        assert "return x / 0" in "".join(
            kernel.execute_cell("divide(1)", expected_status="error").reply["traceback"]
        )
        for _ in range(2):
            assert kernel.execute_cell("divide?").reply["payload"]


def test_input_is_requested_every_time(project):
    with open_kernel(project) as kernel:
        for answer in ("first", "second"):
            request_id = kernel.send_cell("print(input())")
            kernel.client.get_stdin_msg(timeout=TIMEOUT)
            kernel.client.input(answer)
            assert kernel.collect_execution(request_id).text == answer + "\n"


def test_widget_is_recreated_and_its_callback_changes_state(project):
    cells = [
        "import ipywidgets\nseen = []",
        "slider = ipywidgets.IntSlider()\n"
        "slider.observe(lambda change: seen.append(change.new), 'value')\nslider",
        "print(seen)",
    ]
    for value in (3, 4):
        with open_kernel(project) as kernel:
            display = run_cells(kernel, project, cells)[1].outputs[-1][1]
            model_id = display["data"]["application/vnd.jupyter.widget-view+json"]["model_id"]
            update = {"comm_id": model_id, "data": {"method": "update", "state": {"value": value}}}
            kernel.client.shell_channel.send(kernel.client.session.msg("comm_msg", update))
            assert kernel.execute_cell(project.instrument_cell(cells[2])).text == f"[{value}]\n"
            assert kernel.execute_cell("slider.value").text == str(value)


def test_cell_returns_before_its_tasks_and_is_saved_behind_them(project):
    gate = project.log_directory / "gate"
    cells = [
        GATED_TASK.format(gate=str(gate)),
        "refs = wait_for_gate.map([0, 1])",
        "other = 1",
        "refs.result()",
    ]
    with open_kernel(project) as kernel:
        assert run_cells(kernel, project, cells[:3])[1].status == "running"
        gate.touch()
        assert kernel.execute_cell(project.instrument_cell(cells[3])).text == "[0, 1]"
    project.check(cells, executed=[])


def test_cell_that_returned_before_its_tasks_adopts_a_racing_winner(project):
    gate = project.log_directory / "gate"
    draw = f"nonce = os.urandom(8)\nrefs = wait_for_gate.map([1 - os.path.exists('{gate}-second')])"
    cells = ["import os\n" + GATED_TASK.format(gate=str(gate)), draw, "print(nonce, refs.result())"]
    # The winner then needs no slot. The gated task holds both if its worker is ever taken for dead.
    project.run([cells[0], "wait_for_gate.map([0]).result()"])
    with open_kernel(project) as kernel:
        assert run_cells(kernel, project, cells[:2])[1].status == "running"
        gate.with_name("gate-second").touch()
        expected = project.copy_for_colleague().run(cells).texts[2]
        gate.touch()
        assert kernel.execute_cell(project.instrument_cell(cells[2])).text == expected


@pytest.mark.parametrize("later_source", ["label = nonce.hex()", "label = open('nonce').read()"])
def test_kernel_keeps_a_losing_execution_that_later_cells_have_used(project, later_source):
    gate = project.log_directory / "gate"
    draw = f"nonce = os.urandom(8)\nrefs = wait_for_gate.map([1 - os.path.exists('{gate}-second')])"
    draw += "\nsize = open('nonce', 'w').write(nonce.hex())" * ("open" in later_source)
    cells = ["import os\n" + GATED_TASK.format(gate=str(gate)), draw, later_source]
    project.run([cells[0], "wait_for_gate.map([0]).result()"])
    with open_kernel(project) as kernel:
        assert run_cells(kernel, project, cells)[1].status == "running"
        gate.with_name("gate-second").touch()
        project.copy_for_colleague().run(cells[:2])
        gate.touch()
        is_saved = "not get_ipython().kernel.get_interactive_engine().background_cells"
        wait_until(lambda: kernel.execute_cell(f"%%recell force\n{is_saved}").text == "True")
        assert kernel.execute_cell("label == nonce.hex()").text == "True"
        reader = f"import recell\nstate = recell.load_checkpoint({project.name!r})\n"
        reader += "print(state['label'] == state['nonce'].hex())"
        assert wait_until(lambda: project.run_python("-c", reader, exit_code=None).stdout) == "True\n"


def test_new_cells_use_pending_refs_and_are_restored_unless_they_saw_progress(project):
    gate = project.log_directory / "gate"
    cells = [
        GATED_TASK.format(gate=str(gate)) + "\n@recell.task\ndef double(x): return 2 * x",
        "refs = wait_for_gate.map([0]) + wait_for_gate.map([1])",
        "first = refs[0].result()",
        "last = refs[1]",
        "doubled = double.submit(last)",
        "first, len(refs)",
        "print(refs.done())",
        "print('pending' in repr(doubled))",
        "doubled.result()",
    ]
    with open_kernel(project) as kernel:
        texts = [execution.text for execution in run_cells(kernel, project, cells[:-1])]
        assert texts[-3:] == ["(0, 2)", "False\n", "True\n"]
        gate.touch()
        assert kernel.execute_cell(project.instrument_cell(cells[-1])).text == "2"
        is_saved = "not get_ipython().kernel.get_interactive_engine().background_cells"
        wait_until(lambda: kernel.execute_cell(f"%%recell force\n{is_saved}").text == "True")
    result = project.run(cells)
    assert (result.executed, result.texts[-4:]) == ([7, 8], ["(0, 2)\n", "True\n", "False\n", "2\n"])


def test_interrupt_cancels_tasks_and_keeps_saved_results(project):
    gate = project.log_directory / "gate"
    fan_out = project.instrument_cell(
        "wait_for_gate.submit(0).result()\nref = wait_for_gate.submit(1)\nCOUNT('waiting')\nref.result()"
    )
    with open_kernel(project) as kernel:
        run_cells(kernel, project, [GATED_TASK.format(gate=str(gate))])
        request_id = kernel.send_cell(fan_out)
        wait_until(lambda: "waiting" in (project.log_directory / "executions.log").read_text())
        kernel.manager.interrupt_kernel()
        assert kernel.collect_execution(request_id).reply["ename"] == "KeyboardInterrupt"
        project.take_counts()
        gate.touch()
        assert kernel.execute_cell(fan_out).text == "1"
        assert "task 0" not in project.take_counts()[1]


def test_cancelled_tasks_are_reported_as_cancelled(project):
    cells = [GATED_TASK.format(gate=str(project.log_directory / "gate")), "refs = wait_for_gate.map([1])"]
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells)
        kernel.execute_cell("%recell cancel")
        traceback = "".join(kernel.execute_cell("refs.result()", expected_status="error").reply["traceback"])
        assert "was cancelled" in traceback and "SerializationError" not in traceback
        wait_until(lambda: "which was cancelled" in kernel.execute_cell("%recell explain 2").text)


@pytest.mark.parametrize("has_failed_call", [False, True])
def test_interrupted_restore_finishes(project, has_failed_call):
    project.run(["x = 1", "y = 2"])
    with open_kernel(project.copy_for_colleague()) as kernel:
        kernel.execute_cell(
            "from recell.notebook.checkpoints import StoredCheckpoint\n"
            "import signal\n"
            "def send_interrupt(self, signals=[signal.SIGINT], raise_signal=signal.raise_signal):\n"
            "    if signals:\n"
            "        raise_signal(signals.pop())\n"
            f"        if {has_failed_call}: raise InterruptedError\n"
            "StoredCheckpoint.report_early_release = send_interrupt"
        )
        reply = kernel.execute_cell(f"%recell restore {project.name}", expected_status="error").reply
        assert reply["ename"] == "KeyboardInterrupt"
        assert kernel.execute_cell("x, y").text == "(1, 2)"


def test_interrupt_after_the_execution_does_not_drop_the_reply(project):
    source = (
        "import signal\n"
        "get_ipython().kernel.finish_metadata = lambda *args, send=signal.raise_signal: send(2) or {}"
    )
    with open_kernel(project) as kernel:
        assert kernel.client.execute(source, reply=True, timeout=60)["content"]["status"] == "ok"


def test_restore_undo_and_explain(project):
    project.run(["x = [1]", "x.append(2)", "x.append(3)"])
    with open_kernel(project.copy_for_colleague()) as kernel:
        kernel.execute_cell("leftover = 1")
        kernel.execute_cell(f"%recell restore {project.name} 2")
        assert kernel.execute_cell("x, 'leftover' in globals()").text == "([1, 2], False)"
        kernel.execute_cell("x.clear()")
        assert "reads: x = [1, 2]" in kernel.execute_cell("%recell explain").text
        kernel.execute_cell("%recell undo")
        assert kernel.execute_cell("x").text == "[1, 2]"
        assert (
            "no notebook named" in kernel.execute_cell("%recell restore absent", expected_status="error").text
        )


def test_update_follows_the_saved_notebook(project):
    cells = ["x = 1", "y = x + 1\ny;", "x = 10"]
    save_notebook(project, cells)
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells)
        assert "a cell below it" in kernel.execute_cell(project.instrument_cell(cells[1]), "id1").status_text
        cells[0] = "x = 2\nprint('hidden')"
        save_notebook(project, cells)
        assert "hidden" not in kernel.execute_cell("%recell update").text
        assert kernel.execute_cell("x, y").text == "(10, 3)"
    project.check(cells, executed=[])


def test_force_replaces_the_saved_result(project):
    cell = project.instrument_cell("import os\nos.urandom(8)")
    with open_kernel(project) as kernel:
        texts = [
            kernel.execute_cell(code, "id").text for code in (cell, cell, "%%recell force\n" + cell, cell)
        ]
    assert texts[0] == texts[1] != texts[2] == texts[3]
    with open_kernel(project) as kernel:
        saved, forced = (kernel.execute_cell(code).text for code in (cell, "%%recell force\n" + cell))
    with open_kernel(project) as kernel:
        assert texts[3] == saved != forced == kernel.execute_cell(cell).text


def test_autoreload_invalidates_cells_that_use_the_module(project):
    project.write_file("helpers.py", "def get_value(): return 1")
    with open_kernel(project) as kernel:
        run_cells(kernel, project, ["%load_ext autoreload\n%autoreload 2", "from helpers import get_value"])
        assert kernel.execute_cell("get_value()").text == "1"
        project.write_file("helpers.py", "def get_value(): return 22")
        assert kernel.execute_cell("get_value()").text == "22"


def test_missing_cluster_file_is_reported_under_the_cell(tmp_path):
    with start_kernel(tmp_path, {"RECELL_CLUSTER": str(tmp_path / "absent.toml")}) as kernel:
        assert "absent.toml" in kernel.execute_cell("1", expected_status="error").reply["evalue"]


def test_installed_kernel_runs_a_notebook_under_nbclient(project, cluster):
    project.write_notebook(["x = 6 * 7", "x"])
    project.run_command(
        "kernel", "install", "--name", "lab", "--prefix", "prefix", "--cluster", cluster.cluster_file
    )
    project.environment |= {"JUPYTER_PATH": "prefix/share/jupyter", "RECELL_NAME": project.name}
    project.environment |= RESERVED_PORT_VARIABLES
    project.run_python("-m", "jupyter", "execute", "--kernel_name", "lab", project.notebook_path)
    project.check(executed=[])


def test_running_kernel_follows_upgrades(project, tmp_path):
    site_directory, cell = tmp_path / "site-packages", "import solver\nprint(solver.k)"
    project.environment |= {"PYTHONPATH": str(site_directory), "PYTHONDONTWRITEBYTECODE": "1"}

    def run_after_installing(kernel, version):
        install_library(site_directory, "solver", version, f"k = {version}")
        return run_cells(kernel, project, [cell])[0].text

    install_library(site_directory, "solver", 1)
    # A kernel keeps the code of the version that it imported.
    for imported_version, later_version in [(1, 1), (2, 3), (3, 3)]:
        with open_kernel(project) as kernel:
            kernel.execute_cell("import msgspec")
            assert run_after_installing(kernel, imported_version) == f"{imported_version}\n"
            assert run_after_installing(kernel, later_version) == f"{imported_version}\n"


def test_second_interrupt_during_capture_undoes_the_cell(project):
    definition = (
        "import signal\nclass Interrupter:\n    def __init__(self, count): self.count = count\n"
        "    def __getstate__(self):\n"
        "        while self.count: self.count -= 1; signal.raise_signal(signal.SIGINT)\n"
        "        return vars(self)"
    )
    with open_kernel(project) as kernel:
        run_cells(kernel, project, [definition, "values = []", "values.append(1); first = Interrupter(1)"])
        failure = kernel.execute_cell("values.append(2); second = Interrupter(2)", expected_status="error")
        assert "undone" in failure.status_text
        following = kernel.execute_cell("print(values, first.count)")
        assert following.text == "[1] 0\n"
        assert "restart the kernel" in following.status_text


def test_write_to_restored_frame_copies_shared_block(project):
    start = [
        "import pandas as pd\ndf = pd.DataFrame({'a': [1, 2], 'b': [3, 4]})",
        "column = df.b",
        "values = df.a.values",
    ]
    for value in (5, 6):
        with open_kernel(project) as kernel:
            cells = [*start, f"df.loc[0, 'a'] = {value}", "int(df.a[0]), int(values[0])"]
            shared_value = value if importlib.metadata.version("pandas").startswith("2.") else 1
            assert run_cells(kernel, project, cells)[-1].text == f"({value}, {shared_value})"


@pytest.mark.parametrize("cell_id", ["first", "second"])
def test_instances_keep_their_class_when_it_is_defined_again(project, cell_id):
    definition = project.instrument_cell(
        "class Box:\n    seen = []\n    def __init__(self): self.seen.append(1)"
    )
    with open_kernel(project) as kernel:
        kernel.execute_cell(definition, cell_id="first")
        kernel.execute_cell("box = Box()")
        kernel.execute_cell(definition, cell_id=cell_id)
        assert kernel.execute_cell("box.seen, Box.seen, isinstance(box, Box)").text == "([1], [], False)"
