"""Moving an import across the cell that makes warnings errors reruns no task.

Trigger: statsmodels adds an "always" filter for ConvergenceWarning at import, which overrides an earlier "error"
filter.   The user moves the import above the filter so that the filter takes effect. The task still reports the fit
as converged.
Cause: tracing/options/error_modes.py `encode_error_modes` leaves the filters of imports out of the fingerprint.
Extra packages: statsmodels.
--control runs only the second order.
"""

from harness import IS_CONTROL, Run, compare_with_reference

IMPORT = "from statsmodels.discrete.discrete_model import Logit"
FILTER = "warnings.simplefilter('error', UserWarning)"
TASK = """
@recell.task
def count_converged(iteration_count):
    try:
        Logit([0, 1, 0, 1, 1], [[1, x] for x in range(5)]).fit(maxiter=iteration_count, disp=0)
    except UserWarning:
        return 0
    return 1
print(sum(count_converged.map([1, 2, 50]).result()))
"""
ORDERS = [(FILTER, IMPORT), (IMPORT, FILTER)][IS_CONTROL:]
compare_with_reference(*(Run(["import recell, warnings", *order, TASK]) for order in ORDERS))
