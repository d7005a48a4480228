# Two intermittent failures of CI

Both showed in one full run on a machine that other work shared.

| Failure | Cause | Fix |
| --- | --- | --- |
| `test_profile_of_a_notebook_and_the_plan_of_its_edit`: a sleeping task had a peak of 209.5 MiB, against a bound of 200. | Inferred: the test used the shared cluster, whose fork servers hold what earlier tests made them preload. A leak from the task that allocates 200 MiB would have been larger. | A private cluster, with the same assertions |
| The stage `yama`: the guest panicked with "IO-APIC + timer doesn't work". | Linux counts timer interrupts during a short delay at boot, and an emulator that gets no core delivers too few. | The kernel parameter `no_timer_check` |

The next full run had a third, with the first one's cause. The new expected failure `test_spawned_child_submits_a_task_of_its_main_module` needs a worker without a module `__mp_main__`,
which preloading `multiprocessing` creates. It has a private cluster too.
