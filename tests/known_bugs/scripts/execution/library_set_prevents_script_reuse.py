"""An unchanged script executes its task again if the task sorts a library's set that the script extended.

Trigger: two runs have different hash seeds, as they do by default. In the control they have the same.
Cause: `uses_order` counts every use but a membership test, so the digest of the setting has the order of the set.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in


def run_scenario(workspace):
    counter_path = workspace.ignored_directory / "executions"
    workspace.environment["PYTHONPATH"] = str(workspace.directory / "site-packages")
    workspace.write_file("site-packages/units.py", "names = set()")
    workspace.write_file(
        "main.py",
        f"""
        import recell, units
        units.names.update('temperature')

        @recell.task
        def list_names():
            with open({str(counter_path)!r}, 'a') as file:
                file.write('x')
            return sorted(units.names)

        list_names.submit().result()
        """,
    )
    for hash_seed in ("1", "1" if IS_CONTROL else "2"):
        workspace.environment["PYTHONHASHSEED"] = hash_seed
        workspace.get_python_output("main.py")
    return 1, len(counter_path.read_text())


run_in(TaskWorkspace, run_scenario)
