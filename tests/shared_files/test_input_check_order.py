"""No cell executes before the check of the inputs above it has finished."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from tests.support.cluster import wait_until
from tests.support.notebooks import Project, build_notebook

FILE_COUNT = 100
PAUSE_DURATION = 5


def test_edited_cell_never_receives_the_value_of_changed_inputs(create_mount, cluster, tmp_path):
    mount, project = create_mount(), Project(tmp_path)
    for name in ("data", "progress"):
        (mount.source / name).mkdir()
    for index in range(FILE_COUNT):
        (mount.source / f"data/{index}").write_text("1")
    reader = "import glob, os\n"
    reader += f"total = sum(int(open(path).read()) for path in glob.glob('{mount.path}/data/*'))"
    project.notebook_path.write_text(json.dumps(build_notebook([reader])))
    project.run()
    (mount.source / "data/1").write_text("5")
    # The mount logs this probe, so it shows each value that the cell has received.
    probe = f"os.path.exists(f'{mount.path}/progress/{{total}}'); print(total)"
    project.notebook_path.write_text(json.dumps(build_notebook([reader, probe])))
    with ThreadPoolExecutor() as pool, mount.pause_requests("data/0"):
        run = pool.submit(project.run)
        time.sleep(PAUSE_DURATION)
    assert run.result().texts[1] == f"{FILE_COUNT + 4}\n"
    wait_until(lambda: mount.was_requested(f"progress/{FILE_COUNT + 4}"))
    assert not mount.was_requested(f"progress/{FILE_COUNT}")
