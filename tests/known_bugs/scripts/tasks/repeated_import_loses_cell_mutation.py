"""A task that calls `load_dotenv` and imports `config` loses a cell's change to `config.OPTIONS`.

Promise: TASK-3 (globals are captured at the call).
Trigger: an earlier task imported `model`, which imports `config`. With --direct, it imported `config` itself.
With --assign, the cell assigns the global, and the task fails. The control has no earlier task.
Cause: `_preimport_module` lists `config` in `preimported_paths` although a cell has imported it since, so the
task executes the module again.
"""

import sys

from harness import IS_CONTROL, run_case


def run_scenario(workspace):
    workspace.write_file(".env", "SCALE=2\n")
    workspace.write_file("config.py", "import os\nSCALE = os.getenv('SCALE')\nOPTIONS = {'threshold': 30}\nSIZE = 1")
    workspace.write_file("model.py", "import config\nSIZE = 1")
    module_name = "config" if "--direct" in sys.argv else "model"
    assignment = " = {'threshold': 35}" if "--assign" in sys.argv else "['threshold'] = 35"
    sources = [
        "import pathlib, dotenv, recell",
        f"@recell.task\ndef get_size():\n    from {module_name} import SIZE\n    return SIZE",
        "pass" if IS_CONTROL else "get_size.submit().result()",
        f"import config\nconfig.OPTIONS{assignment}",
        """
        @recell.task
        def get_threshold():
            dotenv.load_dotenv('.env')
            import config
            return config.OPTIONS['threshold']
        pathlib.Path('result.txt').write_text(str(get_threshold.submit().result()))
        """,
    ]
    workspace.write_notebook("analysis.ipynb", sources)
    workspace.run_process("recell", "run", "analysis.ipynb", may_fail=True)
    return "35", workspace.read_file("result.txt")


run_case(run_scenario)
