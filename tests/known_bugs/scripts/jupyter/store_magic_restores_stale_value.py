"""`%store -r` is restored with the value of its first execution, whatever another notebook has stored since.

Trigger: one notebook runs `%store threshold` with 30 and later with 35; another runs `%store -r threshold` after each.
Cause: tracing/recording/policy.py ignores the IPython directory, and `store` is not among the `_SESSION_MAGICS` of
notebook/ipython/tracked_shell.py, which make a cell volatile.
"""

from harness import IS_CONTROL, run_scenario


def list_thresholds(site, kernel_name):
    producer, thresholds = site.start_kernel(kernel_name, "producer.ipynb"), []
    for threshold in (35,) if IS_CONTROL else (30, 35):
        producer.execute_cells([f"threshold = {threshold}", "%store threshold"])
        consumer = site.start_kernel(kernel_name, "consumer.ipynb")
        thresholds.append(consumer.execute_cells(["%store -r threshold", "print(threshold)"]).output)
        consumer.stop_kernel()
    return thresholds


run_scenario(lambda site: (list_thresholds(site, "python3"), list_thresholds(site, "recell")))
