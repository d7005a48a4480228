"""The shortcuts that keep the cost of a cell independent of the number of earlier cells."""

import random

from recell.notebook.saving.commit_pacing import MAX_EAGERLY_COMMITTED_CELLS
from recell.notebook.variables.write_log import WriteLog
from tests.notebook.test_jupyter_kernel import open_kernel, run_cells, save_notebook
from tests.support.cluster import wait_until
from tests.support.notebooks import Project


def test_write_log_lists_every_rebound_name_in_order_or_gives_up():
    generator, values, complete_count = random.Random(0), {}, 0
    log = WriteLog(values)
    for _ in range(2000):
        log.reset()
        earlier = dict(values)
        for _ in range(generator.randrange(4)):
            name, is_logged = generator.choice("abcdef"), generator.random() < 0.8
            if generator.random() < 0.7:
                (log.set_item if is_logged else values.__setitem__)(name, object())
            elif name in values:
                (log.discard_item if is_logged else values.pop)(name)
        if (names := log.get_names()) is not None:
            complete_count += 1
            assert names >= {name for name, _ in earlier.items() ^ values.items()}
            assert log.sort_names(set(values)) == list(values)
    assert 1000 < complete_count < 2000


def test_unobserved_deletion_before_a_replay_is_captured(cluster, tmp_path):
    project = Project(tmp_path)
    cells = ["items = (x for x in [1])", "level = 1"]
    deletion = "dict.pop(globals(), 'level')\nprint(list(globals()['item' + 's']))"
    project.run(cells[:1])
    project.run([*cells, deletion])
    project.check([*cells, deletion, "print('level' in globals())"], executed=[4])


def test_kernel_commits_the_last_of_many_quick_cells_while_it_is_idle(cluster, tmp_path):
    project = Project(tmp_path)
    cells = [f"level = {index}" for index in range(MAX_EAGERLY_COMMITTED_CELLS + 5)]
    save_notebook(project, cells)
    program = f"import recell; print(recell.load_checkpoint({project.name!r})['level'])"
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells)
        wait_until(lambda: project.run_python("-c", program, exit_code=None).stdout == f"{len(cells) - 1}\n")
