"""`recell accept-environment`: keeping saved results after a package that they used has changed."""

import base64
import hashlib
import json

import pytest

from tests.support.kernels import start_kernel
from tests.support.notebooks import Project
from tests.support.serialization import install_library

TASK_COUNT = 30
CELLS = [
    "import model, recell",
    "@recell.task\ndef simulate(index):\n    COUNT('task')\n"
    "    return model.scale(index) + int(open('offset.txt').read())\n"
    f"values = simulate.map(range({TASK_COUNT})).result()",
    "print(sum(model.scale(value) > 20 for value in values))",
]
EDITED_CELLS = [*CELLS[:2], CELLS[2].replace("20", "40")]
DECISION = "accepted model 1.0 -> 1.1"


@pytest.fixture
def install_model(tmp_path, monkeypatch):
    def install_version(version, factor=2):
        source = f"def scale(x): return {factor} * x"
        install_library(tmp_path / "site-packages", "model", version, source)
        # Without its digest, the file would count as edited.
        digest = base64.urlsafe_b64encode(hashlib.sha256(source.encode()).digest()).decode().rstrip("=")
        record_path = tmp_path / f"site-packages/model-{version}.dist-info/RECORD"
        record_path.write_text(f"model.py,sha256={digest},{len(source)}\n")

    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"))
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    install_version("1.0")
    return install_version


@pytest.fixture
def project(tmp_path, install_model, create_cluster, monkeypatch):
    """A notebook that has run with version 1.0 of its library."""
    monkeypatch.setenv("RECELL_CLUSTER", str(create_cluster(stores=1, workers=1).cluster_file))
    project = Project(tmp_path)
    project.write_file("offset.txt", "1")
    project.check(CELLS)
    return project


def accept_environment(project, *options, exit_code=0):
    return project.run_command(
        "accept-environment", "analysis.ipynb", "--name", project.name, *options, exit_code=exit_code
    )


def test_accepted_package_keeps_results_for_its_user_alone(project, install_model):
    install_model("1.1")
    project.write_notebook(EDITED_CELLS)
    output = project.run_command("accept-environment", project.name, "--sample", "0.1").stdout
    assert f"{DECISION} (executed 3 cells and 3 of {TASK_COUNT} tasks again: equal)" in output
    assert DECISION in project.check(executed=[3]).process.stderr
    for command in (["show", project.name], ["log", project.name], ["list"]):
        assert DECISION in project.run_command(*command).stdout
    edited_cells = [CELLS[0], CELLS[1] + "\nprint(len(values))", CELLS[2]]
    assert not project.check(edited_cells, executed=[2]).counts["task"]
    # The edited cell 2 took the tasks of version 1.0, so no other notebook may restore it.
    assert project.copy_for_colleague().check(executed=[1, 2, 3]).counts["task"] == TASK_COUNT


def test_changed_inputs_code_and_later_versions_still_count(project, install_model):
    install_model("1.1")
    accept_environment(project, "--no-verify")
    project.write_file("offset.txt", "2")
    assert project.check(executed=[2, 3]).counts["task"] == TASK_COUNT
    project.write_file("offset.txt", "1")
    project.check(executed=[])
    edited_cells = [CELLS[0], CELLS[1].replace("scale(index)", "scale(-index)"), CELLS[2]]
    assert project.check(edited_cells, executed=[2, 3]).counts["task"] == TASK_COUNT
    install_model("1.2", factor=3)
    result = project.check(CELLS, executed=[1, 2, 3])
    assert result.counts["task"] == TASK_COUNT and "accepted" not in result.process.stderr
    # Work that executed under the decision has the version with which it ran.
    install_model("1.0")
    assert project.check(edited_cells, executed=[2, 3]).counts["task"] == TASK_COUNT


def test_different_results_are_accepted_only_by_force_and_can_be_revoked(project, install_model):
    saved_texts = project.run().texts
    install_model("1.1", factor=3)
    assert "Nothing was accepted: cell 2: task simulate" in accept_environment(project, exit_code=1).stderr
    assert "accepted" not in project.run_command("log", project.name).stdout
    assert "NOT equal" in accept_environment(project, "--force", "--sample", "0.1").stdout
    result = project.run()
    assert (result.executed, result.texts) == ([], saved_texts)
    accept_environment(project, "--revoke")
    project.check(executed=[1, 2, 3])


def test_item_that_varies_must_be_named(project, install_model):
    project.run([CELLS[0], "import time\nstart = time.time()\nprint(model.scale(1))"])
    install_model("1.1")
    assert "cannot be compared: start" in accept_environment(project, exit_code=1).stderr
    assert "equal, apart from start" in accept_environment(project, "--accept", "start").stdout


def test_decision_finds_results_behind_an_interrupted_rerun_and_a_colleagues(project, install_model):
    colleague = project.copy_for_colleague()
    install_model("1.1")
    project.write_notebook([CELLS[0], "raise ValueError"])
    project.run(exit_code=1)
    install_model("1.2")
    colleague.check()
    colleague.check(executed=[])  # This archives the entries of the other versions.
    install_model("1.1")
    accept_environment(project, "--no-verify")
    assert not project.check([CELLS[0], CELLS[1] + ";", CELLS[2]], executed=[2]).counts["task"]
    other = project.copy_for_colleague("other")
    accept_environment(other, "--no-verify", "--checkpoint", f"{project.name}~1", "--package", "Model")
    other.check(CELLS, executed=[])


def test_bundle_shows_the_decision_and_its_partner_decides_again(project, install_model, tmp_path):
    install_model("1.1")
    accept_environment(project, "--no-verify")
    project.check(EDITED_CELLS, executed=[3])
    bundle = str(tmp_path / "bundle")
    process = project.run_command("export", project.name, bundle)
    assert DECISION in process.stdout + process.stderr
    assert DECISION in project.run_command("inspect", bundle).stdout
    assert "model==1.0" in project.run_command("inspect", "--lock", bundle).stdout
    partner = Project(tmp_path, "partner")
    assert DECISION in partner.run_command("import", bundle, "-o", ".", "--name", partner.name).stdout
    assert DECISION in partner.run_command("show", partner.name).stdout
    plan = json.loads(partner.run_command("plan", "analysis.ipynb", "--name", partner.name, "--json").stdout)
    assert plan["cells"][0]["status"] == "execute"
    accept_environment(partner, "--no-verify")
    assert partner.run().statuses == ["restored"] * 3


def test_running_kernel_follows_the_decision(project, install_model):
    saved_revision = f"{project.name}@{project.run().report['checkpoint'][:12]}"
    install_model("1.1")
    environment = project.environment | {"RECELL_NAME": project.name}
    sources = list(map(project.instrument_cell, EDITED_CELLS))
    with start_kernel(project.directory, environment) as kernel:
        kernel.execute_cell("unrelated = 1")
        accept_environment(project, "--no-verify", "--checkpoint", saved_revision)
        kernel.execute_cell("unrelated = 2")
        executions = list(map(kernel.execute_cell, sources))
    assert [item.status for item in executions] == ["restored", "restored", "executed"]
    assert DECISION in project.run_command("show", project.name).stdout
    with start_kernel(project.directory, environment) as kernel:
        executions = list(map(kernel.execute_cell, sources))
    assert [item.status for item in executions] == ["restored"] * 3
    assert DECISION in executions[0].text + executions[0].status_text


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["model"], "'model' is a package, and NAME is a notebook"),
        (["absent.ipynb"], "There is no notebook file absent.ipynb"),
        (["analysis.ipynb", "--no-verify", "--force"], "takes none of --sample, --accept and --force"),
    ],
)
def test_bad_arguments_are_named(tmp_path, install_model, cluster, arguments, message):
    project = Project(tmp_path)
    assert message in project.run_command("accept-environment", *arguments, exit_code=2).stderr


def test_decision_needs_a_difference(project, install_model):
    assert "used no package that differs here" in accept_environment(project, exit_code=2).stderr
    assert "has accepted none" in accept_environment(project, "--revoke", exit_code=2).stderr
    install_model("1.1")
    stderr = accept_environment(project, "--package", "numpy", exit_code=2).stderr
    assert "--package numpy is not among the packages that differ: model 1.0 -> 1.1" in stderr
