"""`gc` makes an unchanged, committed notebook restore a colleague's result of a random cell in place of its own.

Symptom: Alice's notebook prints the same sample in each run, also after Bob's run. After `gc`, with nothing pruned or edited,
  her next run "restores" Bob's sample, and commits it as her checkpoint.
Trigger: plain use of a rare kind of cell, which reads one of two variables at random. A file in an ignored directory stands for
  the random choice. The script passes `--keep-unused 0s` instead of leaving the notebook unused for 14 days.
Cause (read from the code): if executions under two read sets both hold, notebook/cell_index.py, `_match_winner`, keeps the
  later one only by its verdict. notebook/race_verdicts.py stores that under an index key that no checkpoint lists, so GC
  deletes it while both executions stay. The next lookup publishes the opposite verdict.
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
