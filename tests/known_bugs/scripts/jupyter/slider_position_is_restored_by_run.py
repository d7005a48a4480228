"""A cell that read a moved slider is saved as if it had read the slider's initial value.

Trigger: a user moves `IntSlider(30)` to 35 and runs the cell that reads `slider.value`. Anyone's `recell run` of the
notebook then shows `IntSlider(value=30)` with the results for 35.
Cause: the front end's message changes the widget without a namespace access, so `Executor.capture_idle_changes`
makes no step, and the reader depends on the digest from the creating cell. `Engine.restore_cell` rejects
`has_widgets` records only in a kernel.
"""

from harness import IS_CONTROL, run_scenario

SOURCES = [
    "import ipywidgets\nslider = ipywidgets.IntSlider(30)\nslider",
    "print(sum(t > slider.value for t in range(40)), 'hot days')",
]


def get_results(site):
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    reply = kernel.execute_cells(SOURCES[:1])
    if not IS_CONTROL:
        kernel.move_slider(reply, 35)
    kernel.execute_cells(SOURCES[1:], 2)
    kernel.stop_kernel()
    return ["IntSlider(value=30)", "9 hot days"], site.run_notebook()[0].splitlines()


run_scenario(get_results)
