"""A cell whose input files a cell above has changed counts as up to date, and `--cell N` serves its stale value.

Cause: notebook/jupyter/notebook_order.py, `NotebookOrder._describe_rewritten_files`, ignores effects that any earlier
step also had, and compares only paths, not directory listings.
"""

from harness import IS_CONTROL, run_scenario

CASES = {
    "revert": (
        [30, 35, 30],
        "open('mask.txt', 'w').write(str(parameter));",
        "result = int(open('mask.txt').read())",
    ),
    "listing": (
        [2, 5],
        "for year in range(parameter):\n    open(f'year-{year}.csv', 'w').write('1')",
        "import glob\nresult = len(glob.glob('year-*.csv'))",
    ),
}


def get_results(site):
    actual = {}
    for name, (values, writer, reader) in CASES.items():
        site.write_notebook([], f"{name}.ipynb")
        kernel = site.start_kernel(name=f"{name}.ipynb")
        for index, value in enumerate(values, 1):
            site.write_notebook(sources := [f"parameter = {value}", writer, reader], f"{name}.ipynb")
            kernel.execute_cells(sources if IS_CONTROL or index < len(values) else sources[:2])
        print(name, kernel.execute_cell("%recell outdated").output)
        kernel.stop_kernel()
        text = site.evaluate_in_checkpoint("checkpoint['parameter'], checkpoint['result']", 3, name)
        actual[name] = "refused or consistent" if "has no cell 3" in text or text == f"{value} {value}" else text
    return dict.fromkeys(CASES, "refused or consistent"), actual


run_scenario(get_results)
