"""`%load_ext rich` ends `recell run` with AttributeError, and keeps a kernel from saving any later cell.

Promise: a run gives the results of a fresh run (docs/reruns.md#what-reruns-and-why).
Trigger: `%load_ext rich` or `rich.pretty.install()`. The control only imports rich.
Cause: `read_shell_settings` reads `float_format` of the text/plain formatter, which rich replaces with a BaseFormatter.
"""

from harness import IS_CONTROL, run_scenario


def get_results(site):
    site.write_notebook(["import rich" if IS_CONTROL else "%load_ext rich", "print(1)"])
    return "1", site.run_notebook()[0]


run_scenario(get_results)
