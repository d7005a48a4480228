"""A saved RefList is immutable, so a cell that reads it does not serialize it again."""

from tests.support.notebooks import Project

MAP = "import recell\nrefs = recell.task(lambda index: index * 2).map(range(4))"
COUNTING_LAUNCHER = """\
import recell, runpy

def count_reductions(self, reduce=recell.RefList.__reduce__):
    COUNT("reduction")
    return reduce(self)

recell.RefList.__reduce__ = count_reductions
runpy.run_module("recell", run_name="__main__")
"""


def test_reader_of_a_restored_list_does_not_serialize_it(cluster, tmp_path):
    project = Project(tmp_path)
    launcher_path = project.write_file("../launcher.py", COUNTING_LAUNCHER)

    def count_reductions(*cells):
        project.write_notebook([MAP, *cells])
        project.run_python(launcher_path, "run", project.notebook_path, "--name", project.name)
        return project.take_counts()[1]["reduction"]

    assert count_reductions()
    assert not count_reductions("print(refs[1].result())", "print(len(refs))")


def test_values_derived_from_a_restored_list_are_saved(cluster, tmp_path):
    project = Project(tmp_path)
    project.run([MAP])
    cells = [MAP, "alias, pair = refs, [refs, refs[0]]", "refs += refs[:1]", "pair.append(refs); del alias"]
    project.run(cells)
    result = project.run([*cells, "print(refs.result(), [item.result() for item in pair])"])
    assert result.executed == [5]
    assert result.texts[4] == "[0, 2, 4, 6, 0] [[0, 2, 4, 6], 0, [0, 2, 4, 6, 0]]\n"


def test_list_refuses_changes_that_a_restore_would_lose(cluster, tmp_path):
    cell = """
for statement in ("refs.label = 'first'", "refs[0] = refs[1]", "refs.append(refs[0])", "del refs[0]"):
    try:
        exec(statement)
    except (AttributeError, TypeError):
        print("refused")
"""
    assert Project(tmp_path).run([MAP, cell]).texts[1] == "refused\n" * 4
