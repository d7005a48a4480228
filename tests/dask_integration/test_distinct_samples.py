"""Calls that Dask executes separately get separate samples, and keep them after an edit."""

from tests.support.kernels import start_kernel

IMPORTS = "import dask, numpy as np, subprocess, time"


def test_equal_calls_at_different_depths_draw_separately(project):
    definition = "def draw(state):\n    COUNT('draw')\n    return state[0], np.random.rand()"
    cell = """
steps = [dask.delayed(draw)((0,))]
for _ in range(5):
    steps.append(dask.delayed(draw)(steps[-1][:1]))
samples = dask.compute(*steps)
print(len(set(samples)), samples)
"""
    first = project.run([IMPORTS, definition, cell])
    assert first.texts[2].startswith("6 ")
    edited = project.run([IMPORTS, definition, cell + "unused = 1"])
    assert (edited.texts, edited.counts) == (first.texts, {})


def test_equal_subprocess_calls_draw_separately_and_verify(project):
    cell = """
draw = dask.delayed(lambda size: subprocess.check_output(["head", f"-c{size}", "/dev/urandom"]))
print(len(set(dask.compute(*(draw(dask.delayed(max)(8, index)) for index in range(4))))))
"""
    assert project.run([IMPORTS, cell]).texts[1] == "4\n"
    project.run_command(
        "verify", project.notebook_path, "--name", project.name, "--sample", "0", "--accept", "draw"
    )


def test_subprocess_calls_of_two_cells_draw_separately_after_equal_ancestors(project):
    definition = """
draw = dask.delayed(lambda size: COUNT("draw") and subprocess.check_output(["od", size, "/dev/urandom"]))
"""
    cell = "samples += dask.compute(*(draw(dask.delayed(max)('-N8', '-N%d' % index)) for index in {}))"
    cells = [IMPORTS, definition, "samples = ()", cell.format((0, 1)), cell.format((2, 3))]
    assert project.run([*cells, "print(len(set(samples)))"]).texts[-1] == "4\n"
    cells[-1] += "\nunused = 1"
    assert project.run(cells).counts == {}


def test_graph_whose_first_call_does_not_draw_is_counted(project):
    definition = """
from distributed import Client
client = Client()
def simulate(member):
    time.sleep(member)
    return member and np.random.rand()
"""
    cell = (
        "{} = client.compute([dask.delayed(simulate)(member) for member in range(2)])\nclient.gather({}[0]);"
    )
    cells = [cell.format(name, name) for name in ("first", "second")]
    result = project.run([IMPORTS, definition, *cells, "print(first[1].result() == second[1].result())"])
    assert result.texts[-1] == "False\n"


def test_keys_of_map_separate_equal_calls(project):
    cell = """
from distributed import Client
client = Client()
draw = lambda _: np.random.rand()
futures = client.map(draw, [0, 0], key=["a", "b"])
futures += [client.map(draw, [0], key=prefix)[0] for prefix in "cd"] + [client.submit(draw, 0, key="a")]
print(len(set(client.gather(futures))))
"""
    assert project.run([IMPORTS, cell]).texts[1] == "4\n"


SUBPROCESS_DRAW = "draw = dask.delayed(lambda: subprocess.check_output(['od', '-N8', '/dev/urandom']))"


def test_cell_that_is_edited_in_a_kernel_keeps_its_subprocess_results(project):
    cell = "sample = draw().compute()\nlength = len(sample) > {}\nprint(sample)"
    with start_kernel(project.directory, project.environment) as kernel:
        kernel.execute_cell(f"{IMPORTS}\n{SUBPROCESS_DRAW}", "definition")
        earlier = kernel.execute_cell("print(draw().compute())", "earlier").text
        texts = [kernel.execute_cell(cell.format(threshold), "edited").text for threshold in range(3)]
        later = kernel.execute_cell("print(draw().compute(), end='\\n')", "later").text
        assert len(set(texts)) == 1
        assert len({earlier, texts[0], later}) == 3
        assert kernel.execute_cell(cell.format(3), "edited").text not in (earlier, later)


def test_edited_cell_draws_again_while_its_subprocess_results_remain_in_variables(project):
    cells = [
        "first = draw().compute()",
        "second = draw().compute()",
        "samples.append(draw().compute())",
        "samples += [draw().compute()]",
        "samples += (draw().compute(),)",
        "others = [draw().compute()]",
        "others += [draw().compute()]",
    ]
    with start_kernel(project.directory, project.environment) as kernel:
        kernel.execute_cell(f"{IMPORTS}\n{SUBPROCESS_DRAW}\nsamples = []", "definition")
        for cell in cells:
            kernel.execute_cell(cell, "edited")
        assert kernel.execute_cell("print(len({first, second, *samples, *others}))", "count").text == "7\n"
