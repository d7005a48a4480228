"""`gc` deleted a race verdict, so an unchanged, committed notebook restored a colleague's result of a random cell.

The cell reads one of two variables at random. A file in an ignored directory stands for that choice.
--control leaves out `gc`.
"""

from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.workspace import Workspace, run_in, write_notebook


def check_winner(workspace):
    choice_path = workspace.ignored_directory / "choice"

    def run_notebook(name, wet_rate, dry_rate, choice):
        choice_path.write_text(choice)
        cells = [
            "import pathlib, random",
            f"wet_rate = {wet_rate}",
            f"dry_rate = {dry_rate}",
            f"is_wet = pathlib.Path({str(choice_path)!r}).read_text() == 'wet'\n"
            "sample = random.SystemRandom().expovariate(wet_rate if is_wet else dry_rate)",
            "print(sample)",
        ]
        write_notebook(workspace.directory / f"{name}.ipynb", cells)
        return workspace.require_command("run", f"{name}.ipynb").get_summary()

    run_notebook("alice", 1, 1, "wet")
    expected = run_notebook("alice", 2, 1, "dry")
    run_notebook("bob", 2, 5, "wet")
    require_equal(run_notebook("alice", 2, 1, "dry"), expected, "Alice's sample before gc")
    if not IS_CONTROL:
        workspace.require_command("gc", "--keep-unused", "0s")
    return expected, run_notebook("alice", 2, 1, "dry")


run_in(Workspace, check_winner)
