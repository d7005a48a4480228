"""Two cells with equal source are two evaluations."""

import json

import pytest

from tests.notebook.test_jupyter_kernel import open_kernel, run_cells, save_notebook
from tests.support.notebooks import Project

DRAW = "print(uuid.uuid4())"
CELLS = ["import uuid", DRAW, "other = 1", DRAW + "  # Again"]


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


def test_equal_cells_get_two_results_and_keep_them(project):
    texts = project.run(CELLS).texts
    assert texts[1] != texts[3]
    result = project.run(["first = 0", *CELLS])
    assert (result.executed, result.texts[1:]) == ([1], texts)


def test_equal_cells_that_read_different_states_do_not_depend_on_each_other(project):
    project.run(["x = 1", "print(x)", "x = 2", "print(x)"])
    project.check(["x = 2", "print(x)"], executed=[])


def test_each_equal_cell_of_a_kernel_keeps_its_result(project):
    texts = project.run(CELLS).texts
    save_notebook(project, CELLS)
    with open_kernel(project) as kernel:
        run_cells(kernel, project, CELLS[:3])
        assert kernel.execute_cell("%recell outdated").text == "Cell 4: has not run\n"
        for index in (3, 1, 3, 1):
            execution = kernel.execute_cell(project.instrument_cell(CELLS[index]), f"id{index}")
            assert execution.text == texts[index]
        assert kernel.execute_cell(project.instrument_cell(DRAW), "pasted").text not in texts


def test_pasted_cell_keeps_its_result_after_the_original_is_deleted(project):
    save_notebook(project, CELLS[:2])
    with open_kernel(project) as kernel:
        original = run_cells(kernel, project, CELLS[:2])[1].text
        pasted = kernel.execute_cell(project.instrument_cell(DRAW), "id2").text
        save_notebook(project, [CELLS[0], "", DRAW])
        document = json.loads(project.notebook_path.read_text())
        del document["cells"][1]
        project.notebook_path.write_text(json.dumps(document))
    for _ in range(2):
        result = project.run(CELLS[:2])
        assert (result.executed, result.texts[1]) == ([], pasted) and pasted != original


@pytest.mark.parametrize("allows_input", [False, True])
def test_front_end_without_ids_gets_two_results_for_adjacent_cells(project, allows_input):
    source = project.instrument_cell("import uuid\nx = uuid.uuid4()")
    with open_kernel(project) as kernel:
        replies = [
            kernel.client.execute(source, allow_stdin=allows_input, user_expressions={"x": "x"}, reply=True)
            for _ in range(2)
        ]
    assert len({reply["content"]["user_expressions"]["x"]["data"]["text/plain"] for reply in replies}) == 2


@pytest.mark.parametrize("has_ids", [False, True])
def test_kernel_without_a_file_numbers_equal_cells_in_order_of_execution(project, has_ids):
    with open_kernel(project) as kernel:
        if has_ids:
            executions = run_cells(kernel, project, CELLS)
        else:
            executions = [kernel.execute_cell(project.instrument_cell(cell)) for cell in CELLS]
    assert executions[1].text != executions[3].text
    assert project.run(CELLS).texts == [item.text for item in executions]


SUBPROCESS_DRAW = """import dask, subprocess
@dask.delayed
def draw(): return subprocess.check_output('echo $$', shell=True)
def add_sample(sample): return [*samples, sample]"""


def test_edited_cell_draws_again_if_its_function_reads_the_earlier_sample(project):
    with open_kernel(project) as kernel:
        run_cells(kernel, project, [SUBPROCESS_DRAW, "samples = [draw().compute()]"])
        kernel.execute_cell("samples = add_sample(draw().compute())", "id1")
        assert kernel.execute_cell("len(set(samples))").text == "2"


@pytest.mark.xfail(reason="the kernel counts the superseded execution as an earlier graph", strict=True)
def test_edited_cell_that_updates_a_variable_keeps_its_subprocess_task(project):
    cell = "results['sample'] = draw().compute()[:20]; print(results)"
    with open_kernel(project) as kernel:
        first = run_cells(kernel, project, [SUBPROCESS_DRAW + "\nresults = {}", cell])[1]
        assert kernel.execute_cell(cell.replace("20", "30"), "id1").text == first.text
