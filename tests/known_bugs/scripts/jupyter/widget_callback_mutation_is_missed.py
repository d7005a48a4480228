"""A widget callback that is a bound method changes a variable unnoticed, so its reader is restored with the old value.

Trigger: `interact(model.set_threshold, ...)`, move the slider, and run the cell that reads `model.threshold` again.
Cause: notebook/executor.py, `Executor.capture_idle_changes`, rehashes only the variables that code between cells looked
up by name. A callback that holds the object (a bound method, `fixed(value)`, a closure) looks none up.
"""

from harness import IS_CONTROL, run_scenario

CALLBACK = "lambda threshold: model.set_threshold(threshold)" if IS_CONTROL else "model.set_threshold"
SOURCES = [
    "class Model:\n    def set_threshold(self, threshold):\n        self.threshold = threshold\nmodel = Model()",
    f"import ipywidgets\nipywidgets.interact({CALLBACK}, threshold=(20, 40));",
    "print(model.threshold)",
]


def list_thresholds(kernel):
    widget_reply, thresholds = kernel.execute_cells(SOURCES[:2]), []
    for value in (30, 35, 38):
        kernel.move_slider(widget_reply, value)
        thresholds.append(kernel.execute_cells(SOURCES[2:], 3).output)
    return thresholds


def get_results(site):
    site.write_notebook(SOURCES)
    return list_thresholds(site.start_kernel("python3")), list_thresholds(site.start_kernel())


run_scenario(get_results)
