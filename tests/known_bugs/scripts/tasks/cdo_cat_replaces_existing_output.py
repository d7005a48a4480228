"""A reused `cdo cat` task replaces its output file, where the program would append to it.

Trigger: one task per year runs `cdo cat YEAR.nc series.nc`. A first run has only 2001. The user deletes
`series.nc` and runs 2000 and 2001. The second task is reused, and the year 2000 disappears.
Cause: tracing/environment/programs.py `overwrites_outputs` holds for every cdo operator, so
tracing/recording/input_set.py `_reduce_input` drops the probe that found the output absent.
Control: there is no first run. Needs cdo.
"""

from harness import IS_CONTROL, run_case

PROGRAM = """
    import subprocess, sys
    import recell

    @recell.task
    def append_year(year):
        subprocess.run(["cdo", "-s", "cat", f"{year}.nc", "series.nc"], check=True)

    for year in sys.argv[1:]:
        append_year.submit(year).result()
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    for year in (2000, 2001):
        workspace.run_process("cdo", "-s", "-f", "nc", f"settaxis,{year}-01-01,00:00:00", "-const,1,r2x2", f"{year}.nc")
    if not IS_CONTROL:
        workspace.run_python("program.py", 2001)
        (workspace.directory / "series.nc").unlink()
    workspace.run_python("program.py", 2000, 2001)
    return ["2000", "2001"], workspace.run_process("cdo", "-s", "showyear", "series.nc").split()


run_case(run_scenario)
