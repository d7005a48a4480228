"""State of the IPython shell that a restored cell had set, or that lies outside the notebook."""

import pytest

from tests.notebook.test_jupyter_kernel import open_kernel, run_cells
from tests.support.notebooks import Project

NEGATION = """import ast
class Negation(ast.NodeTransformer):
    def visit_Constant(self, node):
        return ast.Constant(-7) if node.value == 7 else node
get_ipython().ast_transformers.append(Negation())"""
SHOW_DIRECTORY = "\nprint(os.path.basename(os.getcwd()))"


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


@pytest.mark.parametrize(
    ("setup", "reader", "expected"),
    [
        ("get_ipython().ast_node_interactivity = 'last_expr_or_assign'", "x = 5", "5"),
        (NEGATION, "print(7)", "-7"),
        ("import os\n%cd -q a\n%cd -q ../b", "%cd -q -" + SHOW_DIRECTORY, "a"),
        ("import os\n%cd -q a\n%pushd ../b", "%popd" + SHOW_DIRECTORY, "a"),
    ],
)
def test_edited_cell_sees_the_shell_state_of_a_restored_one(project, setup, reader, expected):
    for name in "ab":
        (project.directory / name).mkdir()
    project.run([setup, reader])
    assert project.run([setup, "pass\n" + reader]).texts[1].split()[-1] == expected


def test_cell_depends_on_the_globals_of_a_transformer(project):
    transformer = NEGATION.replace("-7", "level")
    for level in (1, 2):
        assert (
            project.run(["level = 0", transformer, f"level = {level}", "print(7)"]).texts[3] == f"{level}\n"
        )


def test_directory_history_of_a_copy_is_its_own(project):
    (project.directory / "a").mkdir()
    project.run(["%cd -q a"])
    colleague = project.copy_for_colleague()
    text = colleague.run(["%cd -q a", "%cd -q -\nimport os\nprint(os.getcwd())"]).texts[1]
    assert text == f"{colleague.directory}\n"


def test_stored_variable_is_read_every_time(project):
    project.environment["IPYTHONDIR"] = str(project.log_directory / "ipython")
    for value in (1, 2, 1):
        with open_kernel(project) as kernel:
            run_cells(kernel, project, [f"level = {value}", "%store level"])
        with open_kernel(project) as kernel:
            assert run_cells(kernel, project, ["%store -r level", "level"])[-1].text == str(value)
