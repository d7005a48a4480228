"""Files that delayed calls write to `memory://` vanish, with no error or notice.

Trigger: without a Client, `dask.delayed(frame.to_csv)("memory://output/0.csv")`. The control writes local files.

Cause: `client/dask/planning/constants.py:_capture_value` keeps a step in the kernel only if it holds a
MemoryFileSystem object. A URL string is sent to a worker, whose own memory receives the file.
"""

from harness import run_case


def run_scenario(project, is_control):
    prefix = "output" if is_control else "memory://output"
    project.write_inputs("os.mkdir('output')")
    cells = [
        "import fsspec\nframe = pd.DataFrame(dict(a=[1, 2]))",
        f"dask.compute(*[dask.delayed(frame.to_csv)(f'{prefix}/{{index}}.csv') for index in range(3)]);",
        f"print('RESULT file count', len(fsspec.open_files('{prefix}/*.csv')))",
    ]
    return project.run_plain(cells), project.run_notebook(cells)


if __name__ == "__main__":
    run_case(run_scenario)
