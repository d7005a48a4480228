"""Cells with large values are saved, and their races are decided, before the following cells run."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import wait_until
from tests.support.notebooks import Project


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


def create_array_cell(name: str) -> str:
    return f"{name} = np.random.default_rng({int.from_bytes(os.urandom(4))}).random(2_000_000)"


def test_cells_that_mutate_a_value_wait_for_its_upload(project):
    cells = ["import numpy as np", create_array_cell("a"), "globals()['a'][::1000] = 0"]
    cells += [create_array_cell("b"), "b[::9] = 1", "print(a.sum(), b.sum())"]
    project.check(cells, executed=[1, 2, 3, 4, 5, 6])
    project.check([*cells[:2], cells[3], cells[5]], executed=[4])


def test_value_changed_through_its_address_is_saved_as_its_cell_left_it(project):
    path = str(project.log_directory / "address")
    leak_address = f"\nopen({path!r}, 'w').write(str(a.ctypes.data));"
    cells = ["import ctypes, numpy as np, numpy.random", create_array_cell("a") + leak_address]
    project.run([*cells, f"ctypes.memset(int(open({path!r}).read()), 0, 16_000_000);"])
    project.check([*cells, "print(a.sum())"], executed=[3])


def test_large_cell_is_committed_when_the_next_one_fails(project):
    cells = ["import numpy as np", create_array_cell("a")]
    project.run([*cells, "1 / 0"], exit_code=1)
    assert '"a"' in project.run_command("show", project.name, "--json").stdout


@pytest.mark.parametrize("expression", ["a", "globals()['a']"])
def test_loser_of_a_race_adopts_the_winners_large_value(project, expression):
    barrier = project.log_directory / "barrier"
    barrier.mkdir()
    draw = f"""time.sleep(0)
os.mkdir(os.path.join({str(barrier)!r}, str(os.getpid())))
while len(os.listdir({str(barrier)!r})) < 2:
    time.sleep(0.01)
a = np.random.default_rng().random(2_000_000)
print(a[0])"""
    project.write_notebook(
        ["import os, time, numpy as np, numpy.random", draw, "b = 1", f"print({expression}[0])"]
    )
    with ThreadPoolExecutor() as pool:
        first, second = pool.map(Project.run, [project, project.copy_for_colleague()])
    assert first.texts == second.texts
    assert first.texts[1] == first.texts[3]
    assert first.report["checkpoint"] == second.report["checkpoint"]


@pytest.mark.parametrize("size", [1, 2_000_000])
@pytest.mark.parametrize("read", ["open(name).read()", "globals()[name]"])
def test_loser_adopts_a_winner_that_read_other_inputs(project, read, size):
    barrier = str(project.log_directory / "barrier")
    os.mkdir(barrier)
    for name in ("first", "second", "common"):
        project.write_file(name, name)
    draw = f"""time.sleep(0)
name = 'second'
with contextlib.suppress(FileExistsError):
    os.mkdir({barrier!r} + '/first')
    name = 'first'
os.makedirs({barrier!r} + '/' + name, exist_ok=True)
while len(os.listdir({barrier!r})) < 2:
    time.sleep(0.01)
a = np.random.default_rng().random({size})
print(a[0], open('common').read(), {read})"""
    setup = "import contextlib, os, time, numpy as np, numpy.random\nfirst, second = 1, 2"
    project.write_notebook(
        [setup, draw, "with open('common', 'w') as file: file.write('new')", "print(a[0])"]
    )
    with ThreadPoolExecutor() as pool:
        first, second = pool.map(Project.run, [project, project.copy_for_colleague()])
    assert first.texts == second.texts


def test_inputs_that_a_later_cell_changes_during_the_upload_select_no_other_result(cluster, tmp_path):
    project = Project(tmp_path)
    for scenario in (1, 2):
        cells = [
            f"import os, numpy as np\nos.environ['SCENARIO'] = '{scenario}'",
            "field = np.random.default_rng(0).random(4_000_000) + int(os.environ['SCENARIO'])",
            "os.environ['SCENARIO'] = '1'",
            "print(int(field[0]))",
        ]
        project.check(cells)


@pytest.mark.parametrize("size", [1, 2_000_000])
def test_loser_with_a_known_read_set_adopts_a_winner_with_a_new_one(project, size):
    barrier = project.log_directory / "barrier"
    barrier.mkdir()
    draw = f"""time.sleep(0)
name = 'second'
with contextlib.suppress(FileExistsError):
    os.mkdir(f'{barrier}/started-{{scenario}}')
    name = 'first'
while scenario and name == 'first' and not os.path.exists('{barrier}/open'):
    time.sleep(0.01)
a = np.random.default_rng().random({size})
print(a[0], globals()[name])"""
    setup = "import contextlib, os, time, numpy as np, numpy.random\nfirst, second = 1, 2"
    project.write_notebook([setup, "scenario = 0", draw, "print(a[0])"])
    project.run()
    project.write_notebook([setup, "scenario = 1", draw, "print(a[0])"])
    colleague = project.copy_for_colleague()
    with ThreadPoolExecutor() as pool:
        loser = pool.submit(project.run)
        wait_until((barrier / "started-1").exists, background=loser)
        winner = colleague.run()
        (barrier / "open").touch()
    print(winner.texts, loser.result().texts, colleague.run().texts, sep="\n")
    assert winner.texts == loser.result().texts == colleague.run().texts


def test_loser_of_a_race_appends_only_the_winners_value(project):
    barrier = project.log_directory / "barrier"
    barrier.mkdir()
    draw = f"""os.mkdir(os.path.join({str(barrier)!r}, str(os.getpid())))
while len(os.listdir({str(barrier)!r})) < 2:
    time.sleep(0.01)
a = np.random.default_rng().random(2_000_000)"""
    project.write_notebook(["import os, time, numpy as np, numpy.random", draw, "!echo {a[0]} >> rows.txt"])
    projects = [project, project.copy_for_colleague()]
    with ThreadPoolExecutor() as pool:
        list(pool.map(Project.run, projects))
    first, second = ((item.directory / "rows.txt").read_text().split() for item in projects)
    assert first == second and len(first) == 1
