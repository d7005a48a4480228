# A task failed after `seaborn.set_theme()`

**Found by** the independent test of files.

**Trigger.** The theme sets `image.cmap` to a colormap that seaborn registers, and a task that does not use seaborn drew a figure.

**Effect.** The task failed, because the name was unknown.

**Cause.** Tasks adopted the option, but not the colormap.

**Fix.** A default colormap that is not built in travels with the option, and the task process registers it.

**Test.** `task_gets_a_registered_default_colormap` in `tests/reruns/cases/settings.toml`.

**Cost.** The colormap is sent to tasks with the options; not measured.
