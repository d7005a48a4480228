"""Work that opens `LINK/../FILE`, or a relative path made absolute after `chdir(LINK)`, misses a new link target.

Trigger: `latest` links to `run1/output`. A task reads `latest/../namelist.txt`. The link is pointed at
`run2/output`. With `--chdir`, the task enters `latest` and opens `os.path.abspath("../namelist.txt")`.
Cause: tracing/recording/path_normalizer.py `_normalize_path` resolves the part before ".." with `realpath`,
and records neither the link nor the path as spelled. tracing/seccomp/handler.py `_handle_chdir` records only
that the link leads to a directory.
Control: the task reads `latest/namelist.txt`.
"""

import sys

from harness import IS_CONTROL, require_equal, run_case

PROGRAM = """
    import contextlib, os, pathlib, sys
    import recell

    @recell.task
    def read_namelist(directory, path):
        with contextlib.chdir(directory):
            return pathlib.Path(path if directory == "." else os.path.abspath(path)).read_text()

    print(read_namelist.submit(*sys.argv[1:]).result())
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    arguments = ("latest", "../namelist.txt") if "--chdir" in sys.argv else (".", "latest/../namelist.txt")
    link_path = workspace.directory / "latest"

    def compute_answer(run):
        for name in ("namelist.txt", "output/namelist.txt"):
            workspace.write_file(f"{run}/{name}", run)
        link_path.unlink(missing_ok=True)
        link_path.symlink_to(f"{run}/output")
        return workspace.run_python("program.py", *((".", "latest/namelist.txt") if IS_CONTROL else arguments))

    require_equal(compute_answer("run1"), "run1", "The first answer")
    return "run2", compute_answer("run2")


run_case(run_scenario)
