"""Runs generated cells through `recell run` or through a new Jupyter kernel."""

import functools
import json
import re
from dataclasses import dataclass
from pathlib import Path

from tests.fuzzing import variables
from tests.fuzzing.external_statements import SLIDER_UPDATE
from tests.fuzzing.oracle import call_in_new_process, describe_checkpoint
from tests.support.kernels import start_kernel


@dataclass
class Outcome:
    """`errors` has the type and message, and `reasons` recell's explanation, by cell index from 1."""

    texts: list[str]
    errors: dict[int, tuple[str, str]]
    reasons: dict[int, str]
    variables: dict[str, str]

    def __post_init__(self):
        self.texts = [re.sub(r"<Figure size [^>]*>\n?", "", text) for text in self.texts]


def run_with_command(project, cells, has_inputs=True):
    project.write_notebook(cells)
    notebook = json.loads(project.notebook_path.read_text())
    for cell in notebook["cells"]:
        cell["metadata"]["tags"] = ["raises-exception"]
    project.notebook_path.write_text(json.dumps(notebook))
    result = project.run()
    describe_run = functools.partial(describe_checkpoint, has_inputs=has_inputs)
    return Outcome(
        result.texts,
        find_errors(result.outputs),
        {index: result.get_reason(index) for index in result.executed},
        call_in_new_process(describe_run, project.name, project.directory, project.environment),
    )


def execute_and_update_sliders(kernel, source):
    execution = kernel.collect_execution(kernel.send_cell(source))
    for kind, content in execution.outputs:
        state = content["data"].get("state", {}) if kind == "comm_open" else {}
        if update := SLIDER_UPDATE.fullmatch(state.get("description", "")):
            data = {"method": "update", "state": {"value": int(update[1])}}
            message = kernel.client.session.msg("comm_msg", {"comm_id": content["comm_id"], "data": data})
            kernel.client.shell_channel.send(message)
    return execution


def run_with_kernel(project, cells):
    project.take_counts()
    with start_kernel(project.directory, project.environment) as kernel:
        executions = [execute_and_update_sliders(kernel, project.instrument_cell(cell)) for cell in cells]
        # The log also has the replays of restored cells.
        is_restored = [item.status_lines and item.status == "restored" for item in executions]
        executed = [index for index in project.take_counts()[0] if not is_restored[index - 1]]
        kernel.execute_cell(Path(variables.__file__).read_text())
        description = kernel.execute_cell(
            "import json; print(json.dumps(describe_variables(dict(globals()))))"
        ).text
    return Outcome(
        [get_stdout(execution) for execution in executions],
        find_errors([execution.reply] for execution in executions),
        {index: executions[index - 1].status_text for index in executed},
        json.loads(description),
    )


def find_errors(outputs_by_cell):
    return {
        index: (output["ename"], output["evalue"])
        for index, outputs in enumerate(outputs_by_cell, 1)
        for output in outputs
        if "ename" in output
    }


def get_stdout(execution):
    return "".join(content["text"] for _, content in execution.outputs if content.get("name") == "stdout")
