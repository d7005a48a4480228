"""What `recell run` does in the same way as papermill and nbclient."""

import json

from tests.support.notebooks import Project


def test_exit_with_status_zero_ends_the_run_successfully(cluster, tmp_path):
    project = Project(tmp_path)
    cells = ["import sys", "print('nothing to do')\nsys.exit(0)", "print('later')"]
    assert project.run(cells).statuses == ["executed", "executed", "skipped"]
    assert project.run(cells).texts == ["", "nothing to do\n", ""]
    assert project.run(["import sys", "sys.exit(3)"], exit_code=1).statuses == ["restored", "failed"]


def test_output_notebook_has_the_state_of_widgets_also_for_restored_cells(cluster, tmp_path):
    project = Project(tmp_path)
    for expected_status in ("executed", "restored"):
        result = project.run(["import ipywidgets\nipywidgets.VBox([ipywidgets.IntSlider(7)])"])
        assert result.statuses == [expected_status]
        metadata = json.loads((project.log_directory / "project-output.ipynb").read_text())["metadata"]
        models = metadata["widgets"]["application/vnd.jupyter.widget-state+json"]["state"]
        view = result.outputs[0][0]["data"]["application/vnd.jupyter.widget-view+json"]
        (child,) = models[view["model_id"]]["state"]["children"]
        assert models[child.removeprefix("IPY_MODEL_")]["state"]["value"] == 7
