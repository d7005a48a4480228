"""The identity of code and environment, through notebooks that run tasks."""

import textwrap

import pytest

from tests.support.notebooks import Project
from tests.support.serialization import install_library, run_script

pytestmark = pytest.mark.usefixtures("cluster")

SUBMIT = "print(compute.submit(3).result())"


def define_task(expression, decorator="@recell.task"):
    return f"import recell\n{decorator}\ndef compute(x):\n    COUNT('task')\n    return {expression}\n"


def check_edit_reruns(tmp_path, cells, module=None):
    """Replace VALUE by 1, 2 and 1 again. Each new version runs its task once, and the revert runs nothing."""
    project = Project(tmp_path)
    texts = []
    for value, expected_count in (("1", 1), ("2", 1), ("1", 0)):
        if module:
            project.write_file("helpers.py", module.replace("VALUE", value))
        result = project.check([cell.replace("VALUE", value) for cell in cells])
        assert result.counts["task"] == expected_count
        texts.append(result.texts[-1])
    assert texts[0] == texts[2] != texts[1]


def check_edit_reuses(tmp_path, before, after):
    project = Project(tmp_path)
    assert project.check(before).counts["task"] == 1
    # The changed last cell submits again, so the task's own fingerprint is what is tested.
    result = project.copy_for_colleague().check([*after[:-1], after[-1] + "\nprint()"])
    assert len(after) in result.executed
    assert result.counts["task"] == 0


def test_edited_helper_reruns(tmp_path):
    helpers = "def inner(x): return x * VALUE\ndef outer(x): return inner(x)"
    check_edit_reruns(tmp_path, [helpers, define_task("outer(x)"), SUBMIT])


def test_edited_local_module_reruns(tmp_path):
    cells = ["import helpers", define_task("helpers.scale(x)"), SUBMIT]
    check_edit_reruns(tmp_path, cells, "def scale(x): return x * VALUE")


def test_unrelated_definition_of_local_module_reuses_tasks(tmp_path):
    project = Project(tmp_path)
    for value, expected_count in ((1, 1), (2, 0)):
        project.write_file("helpers.py", f"def plot(): return {value}\ndef scale(x): return x * 2")
        result = project.check(["import helpers", define_task("helpers.scale(x)"), SUBMIT])
        assert result.counts["task"] == expected_count


def test_closure_content_reruns(tmp_path):
    factory = "def create_scale(k): return lambda x: x * k\nscale = create_scale(VALUE)"
    check_edit_reruns(tmp_path, [factory, define_task("scale(x)"), SUBMIT])


def test_global_defined_later_reruns(tmp_path):
    check_edit_reruns(tmp_path, [define_task("x * k"), "k = VALUE", SUBMIT])


def test_edited_body_reruns_and_revert_reuses(tmp_path):
    check_edit_reruns(tmp_path, [define_task("x * VALUE"), SUBMIT])


def test_edited_base_constructor_reruns(tmp_path):
    classes = "class Base:\n    def __init__(self): self.k = VALUE\nclass Model(Base): pass"
    check_edit_reruns(tmp_path, [classes, define_task("x * Model().k"), SUBMIT])


def test_function_behind_decorator_reruns(tmp_path):
    decorator = "def log_calls(function): return lambda x: function(x)"
    task = define_task("x * VALUE", "@recell.task\n@log_calls")
    check_edit_reruns(tmp_path, [decorator, task, SUBMIT])


def test_setting_in_command_template_reruns(tmp_path):
    task = define_task("subprocess.check_output(template.format(**settings), shell=True)")
    cells = ["import subprocess\ntemplate, settings = 'echo {k}', {}", task, "settings['k'] = VALUE", SUBMIT]
    check_edit_reruns(tmp_path, cells)


def test_reloaded_module_reaches_warm_workers(tmp_path):
    project = Project(tmp_path)
    project.write_file("helpers.py", "def scale(x): return x * 1")
    script = f"""
        import importlib, pathlib, helpers
        {SUBMIT}
        pathlib.Path("helpers.py").write_text("def scale(x): return x * 20")
        importlib.reload(helpers)
        {SUBMIT}
    """
    assert run_script(project, define_task("helpers.scale(x)") + textwrap.dedent(script)) == "3\n60\n"


def test_workers_run_the_loaded_code_not_the_edited_file(tmp_path):
    project = Project(tmp_path)
    project.write_file("helpers.py", "def scale(x): return x * 1")
    prefix = define_task("helpers.scale(x)") + "import pathlib, helpers\n"
    assert run_script(project, prefix + SUBMIT) == "3\n"
    edit = "pathlib.Path('helpers.py').write_text('def scale(x): return x * 20')\n"
    assert run_script(project, prefix + edit + "print(compute.map([3, 4]).result())") == "[3, 4]\n"
    assert project.take_counts()[1]["task"] == 2


@pytest.mark.parametrize(
    "definition",
    [
        "def scale(x, k=VALUE): return x * k",
        "import functools, operator\nscale = functools.partial(operator.mul, VALUE)",
        "class Model:\n    def scale(self, x): return x * self.k\nm = Model(); m.k = VALUE; scale = m.scale",
    ],
    ids=["default", "partial", "instance"],
)
def test_bound_value_reruns(tmp_path, definition):
    check_edit_reruns(tmp_path, [definition, define_task("scale(x)"), SUBMIT])


@pytest.mark.parametrize(
    "definition",
    [
        "k = VALUE\ndef get_k(): return eval('k')",
        "import helpers\ndef get_k(): return getattr(helpers, 'k'.upper())",
        "def get_k():\n    from helpers import K\n    return K",
        "import importlib\ndef get_k(): return importlib.import_module('helpers').K",
    ],
    ids=["eval", "getattr", "import", "import_module"],
)
def test_dynamic_dependency_reruns(tmp_path, definition):
    check_edit_reruns(tmp_path, [definition, define_task("x * get_k()"), SUBMIT], "K = VALUE")


def test_positions_comments_and_file_names_reuse(tmp_path):
    moved = "# Comment\n\n" + define_task("(x +  # comment\n\n 1)")
    check_edit_reuses(tmp_path, [define_task("x + 1"), SUBMIT], ["y = 0", moved, SUBMIT])


def test_unrelated_code_in_the_cell_reuses(tmp_path):
    task = define_task("math.sqrt(x)")
    check_edit_reuses(
        tmp_path, ["import math", task, SUBMIT], [f"import math\ndef f(): pass\n{task}", SUBMIT]
    )


def test_redefined_class_and_reordered_globals_reuse(tmp_path):
    model = "import dataclasses\n@dataclasses.dataclass\nclass Model:\n    k: int\n"
    task = define_task("Model(a + b + c).k")
    check_edit_reuses(
        tmp_path,
        [model + "a = 1; b = 2; c = 3", task, SUBMIT],
        ["c = 3; b = 2; a = 1\n" + model, task, SUBMIT],
    )


def test_scheduling_options_reuse(tmp_path):
    tuned = define_task("x", "@recell.task(retries=3, timeout=600)")
    check_edit_reuses(tmp_path, [define_task("x"), SUBMIT], [tuned, SUBMIT])


def test_debug_print_reruns(tmp_path):
    project = Project(tmp_path)
    project.check([define_task("x"), SUBMIT])
    result = project.run([define_task("print('debug') or x"), SUBMIT])
    assert result.counts["task"] == 1
    assert sorted(result.texts[1].split()) == ["3", "debug"]


def test_partial_applications_keep_separate_results(tmp_path):
    project = Project(tmp_path)
    script = """
        import functools, recell
        def scale(k, x): COUNT('task'); return k * x
        print([recell.task(functools.partial(scale, k)).submit(3).result() for k in (1, 2, 1, 2)])
    """
    assert run_script(project, script) == run_script(project, script) == "[3, 6, 3, 6]\n"
    assert project.take_counts()[1]["task"] == 2


def test_only_used_libraries_count(tmp_path, create_cluster, monkeypatch):
    site_directory = tmp_path / "site-packages"
    install_library(site_directory, "regrid", "1.0", "class Grid: k = 1")
    monkeypatch.setenv("PYTHONPATH", str(site_directory))
    private_cluster = create_cluster(stores=1, workers=1)
    monkeypatch.setenv("RECELL_CLUSTER", str(private_cluster.cluster_file))
    project = Project(tmp_path)
    cells = ["import regrid\ngrid = regrid.Grid()", define_task("x * regrid.Grid.k"), SUBMIT, "print(grid.k)"]
    project.check(cells)

    install_library(site_directory, "unrelated", "1.0")
    project.check(cells, executed=[])

    install_library(site_directory, "regrid", "2.0", "class Mesh: k = 20\nGrid = Mesh")
    private_cluster.stop()
    private_cluster.start()
    result = project.check(cells)
    assert result.counts["task"] == 1
    assert "regrid 1.0 -> 2.0" in result.get_reason(1)


def test_optional_dependency_counts_once_it_is_used(tmp_path, create_cluster, monkeypatch):
    site_directory = tmp_path / "site-packages"
    install_library(
        site_directory, "regrid", "1.0", "def get_weight():\n    import solver\n    return solver.k"
    )
    (metadata_directory,) = site_directory.glob("regrid-*.dist-info")
    (metadata_directory / "METADATA").write_text('Name: regrid\nRequires-Dist: solver; extra == "fast"\n')
    monkeypatch.setenv("PYTHONPATH", str(site_directory))
    private_cluster = create_cluster(stores=1, workers=1)
    monkeypatch.setenv("RECELL_CLUSTER", str(private_cluster.cluster_file))
    project = Project(tmp_path)
    cells = ["import regrid", define_task("x * regrid.get_weight()"), SUBMIT, "print(regrid.get_weight())"]

    for version, source in (("1.0", "k = 1"), ("2.0", "k = 20")):
        install_library(site_directory, "solver", version, source)
        private_cluster.stop()
        private_cluster.start()
        assert project.check(cells).counts["task"] == 1
