"""The variables of a notebook: mutation, aliases, deletion and unsaved values."""

import json

import pytest

from tests.support.notebooks import Project


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


def test_edited_cell_starts_from_its_input_state(project):
    project.check(["values = [1]", "values.append(2)", "print(values)"], executed=[1, 2, 3])
    project.check(["values = [1]", "values.append(3)", "print(values)"], executed=[2, 3])
    project.check(["values = [1]", "values.append(2)  # reverted", "print(values)"], executed=[])


READERS_OF_LIMIT = [
    "print((limit + 1).real)",
    "print(eval('lim' + 'it'))",
    "print(globals().get('lim' + 'it'))",
    "class Bounds:\n    upper = limit\nprint(Bounds.upper)",
    "def evaluate(): return eval('lim' + 'it')\nprint(evaluate())",
    "import sys; print(getattr(sys.modules['__main__'], 'lim' + 'it'))",
    "print(get_ipython().user_ns['lim' + 'it'])",
    "print(len(frame.query('x > @limit')))",
    "for index in range(50_000):\n    if index == 49_999: print(len(frame.query('x > @limit')))",
    "for index in range(50_000):\n    if index == 49_999: print(limit)",
    "for index in range(50_000):\n    if index == 49_999: print(globals()['lim' + 'it'])",
    "for index in range(50_000):\n    if index == 49_999: print(eval('lim' + 'it'))",
    "!echo {limit} $limit",
]


def test_hidden_reads_are_observed(project):
    frame = "import pandas as pd\nframe = pd.DataFrame({'x': range(9)})"
    readers = [*READERS_OF_LIMIT, "print('limit')"]
    project.check([frame, "limit = 2; other = 0", *readers])
    project.check([frame, "limit = 5; other = 0", *readers], executed=range(2, len(readers) + 2))
    project.check([frame, "limit = 5; other = 1", *readers], executed=[2])


def test_listing_the_namespace_reads_all_of_it(project):
    listing = "print(sorted((k, v) for k, v in globals().items() if k.startswith('case_')))"
    project.check(["case_a = 1", "pass", listing])
    project.check(["case_a = 2", "pass", listing], executed=[1, 3])
    project.check(["case_a = 2", "case_b = 3", listing], executed=[2, 3])


def test_touched_unserializable_value_counts_as_changed(project):
    generator = "numbers = (n for n in range(9))"
    project.check([generator, "print(next(numbers))", "print(list(numbers))"])
    project.check(executed=[])
    project.check([generator, "print(next(numbers), next(numbers))", "print(list(numbers))"])
    project.check([generator, "print(next(numbers), next(numbers))", "print(sum(numbers))"])


def test_write_through_a_view_changes_its_base(project):
    start = ["import numpy as np\nbase = np.zeros(4)", "view = base[1:3]"]
    project.check([*start, "view[0] = 1", "print(base)"])
    project.check([*start, "view[0] = 2", "print(base)"], executed=[3, 4])


def test_equal_value_that_became_an_alias_is_a_change(project):
    project.check(["a = [1]", "b = list(a)", "b.append(2)", "print(a, b)"])
    project.check(["a = [1]", "b = a", "b.append(2)", "print(a, b)"], executed=[2, 3, 4])


def test_deleted_and_moved_cells_match_a_fresh_run(project):
    show = "print(x, 'y' in dir())"
    project.check(["x = 1", "x = 2", "y = 3", show])
    project.check(["x = 2", "x = 1", "y = 3", show], executed=[4])
    project.check(["x = 2", "x = 1", show], executed=[3])


def test_inserted_cell_may_shadow_a_builtin(project):
    project.check(["print(max(1, 2))"])
    project.check(["max = min", "print(max(1, 2))"], executed=[1, 2])


def test_failed_cell_is_not_saved(project):
    flag = project.log_directory / "flag"
    cells = ["x = 1", f"y = open({str(flag)!r}).read()", "print(x, y)"]
    failure = project.run(cells, exit_code=1)
    assert failure.statuses == ["executed", "failed", "skipped"]
    assert failure.outputs[1][-1]["ename"] == "FileNotFoundError"
    flag.write_text("ready")
    project.check(executed=[2, 3])


def test_failed_task_is_not_saved(project):
    flag = project.log_directory / "flag"
    task = f"""import recell
@recell.task
def read_flag(index):
    COUNT('task')
    return open({str(flag)!r}).read() if index == 0 else index"""
    project.run([task, "refs = read_flag.map(range(3))", "print(refs.result())"], exit_code=1)
    flag.write_text("ready")
    assert project.check(executed=[2, 3]).counts == {"task": 1}


def test_identical_random_calls_are_reported(project):
    task = (
        "import random, recell\n@recell.task\ndef draw(size):\n    COUNT('task')\n    return random.random()"
    )
    result = project.run([task, "members = draw.map([1] * 5).result()"])
    assert any("random" in notice for notice in result.report["notices"])


def test_user_name_and_location_are_not_part_of_a_key(project):
    project.write_file("input.txt", "data")
    project.write_file("helpers.py", "def shout(text):\n    return text.upper()\n")
    project.check(["import helpers", "text = open('input.txt').read()", "print(helpers.shout(text))"])
    project.copy_for_colleague().check(executed=[])


def test_equal_value_stops_the_invalidation(project):
    project.check(["x = 3", "parity = x % 2\nhalf = x / 2", "print(parity)", "print(half)"])
    project.check(
        ["x = 5", "parity = x % 2\nhalf = x / 2", "print(parity)", "print(half)"], executed=[1, 2, 4]
    )


def test_equal_task_result_stops_the_invalidation(project):
    tasks = """import recell
@recell.task
def clip(x, limit):
    COUNT('clip')
    return min(x, limit)
@recell.task
def square(x):
    COUNT('square')
    return x * x"""
    submit = "print(square.map(clip.map(range(6), limit=limit)).result())"
    project.check([tasks, "limit = 4", submit])
    assert project.check([tasks, "limit = 5", submit], executed=[2, 3]).counts == {"clip": 6, "square": 1}


def test_figures_do_not_invalidate_unrelated_cells(project):
    plot = "fig, ax = plt.subplots()\nax.plot(data, color={!r});"
    start = ["import matplotlib.pyplot as plt, numpy as np", "data = np.arange(5.0)"]
    end = ["print(data.sum())", "fig, ax = plt.subplots()\nax.hist(data);"]
    project.check([*start, plot.format("red"), *end])
    project.check([*start, plot.format("blue"), *end], executed=[3])
    project.check([*start, plot.format("blue"), *end, "print(len(ax.patches))"], executed=[6])


def test_unserializable_value_costs_only_itself(project):
    start = ["import threading\nlock = threading.Lock()\nsize = 3", "doubled = size * 2"]
    project.check([*start, "print(doubled)"])
    project.check([*start, "print(doubled, size)"], executed=[3])
    variables = json.loads(project.run_command("show", project.name, "--json").stdout)["variables"]
    assert "lock" in variables["lock"]["error"]
    result = project.check([*start, "print(lock.locked())"])
    assert result.statuses == ["replayed", "restored", "executed"]
    assert "rebuilds lock" in result.get_reason(1)


def test_rebuilt_value_keeps_its_aliases_and_later_files(project):
    start = [
        "import threading, types\nitems = []\n"
        "box = types.SimpleNamespace(lock=threading.Lock(), items=items)\n"
        "open('out.txt', 'w').write('first');",
        "open('out.txt', 'w').write('second');",
    ]
    project.check([*start, "pass"])
    project.check([*start, "items.append(1)\nprint(box.items, open('out.txt').read())"])


def test_deletions_are_restored(project):
    project.check(["x = 1", "del x", "pass"])
    project.check(["x = 2", "del x", "print('x' in globals())"], executed=[1, 3])


def test_view_is_restored_onto_its_base(project):
    start = ["import numpy as np\nbase = np.arange(6).reshape(2, 3)", "view = base[:, ::2]"]
    project.check(start)
    project.check([*start, "base *= 2\nprint(view, np.shares_memory(base, view))"], executed=[3])


def test_aliases_and_cycles_are_restored(project):
    start = ["a = []", "b = {'a': a}\na.append(b)", "c = a"]
    project.check(start)
    project.check([*start, "print(c is a, b['a'] is a, a[0] is b)"], executed=[4])


def test_unsaved_random_value_is_never_mixed_with_saved_results(project):
    start = ["import random\ndraws = (x for x in [random.random()] * 2)", "print(next(draws))"]
    project.run(start)
    result = project.run([*start, "print(next(draws) + 0)"])
    assert result.statuses == ["executed"] * 3
    assert result.texts[1] == result.texts[2]


def test_restored_refs_use_the_new_session(project):
    start = [
        "import recell\n@recell.task\ndef double(x):\n    COUNT('task')\n    return 2 * x",
        "refs = double.map([1, 3])",
    ]
    project.check(start)
    result = project.copy_for_colleague().check([*start, "print(double.map(refs).result())"], executed=[3])
    assert result.counts == {"task": 2}


def test_values_load_on_demand(project):
    project.write_file(
        "probes.py",
        "class Probe:\n    def __init__(self, name): self.name = name\n"
        "    def __setstate__(self, state):\n"
        "        COUNT(state['name'])\n        vars(self).update(state)\n",
    )
    start = ["from probes import Probe", "used = Probe('used')\nunused = Probe('unused')"]
    project.run(start)
    assert not project.run(start).counts
    assert "unused" not in project.run([*start, "print(used.name)"]).counts
