"""A formula in a task silently calls patsy's `scale` instead of the notebook's.

Trigger: the task builds the formula from a name, or reads it from a file, or `scale` is a `functools.partial`.
Cause: fingerprint/quoted_functions.py `find_called_names` sees only constant strings and plain functions. The task's
scope   then lacks the name, so patsy falls back to its own.
Extra packages: statsmodels.
--control has a constant formula and a plain function.
"""

from harness import IS_CONTROL, Run, compare_with_reference

FUNCTION, CONSTANT = "def scale(values): return values / 10", "'y ~ scale(x)'"
CASES = [
    (FUNCTION, "f'y ~ {transform}(x)'"),
    (FUNCTION, "open('formula.txt').read()"),
    ("scale = functools.partial(np.multiply, 0.1)", CONSTANT),
]
TASK = """
@recell.task
def fit_slope(transform):
    model = smf.wls(FORMULA, dict(x=np.arange(5.0), y=2 * np.arange(5.0)))
    return round(float(model.fit().params.iloc[1]), 3)
print(fit_slope.submit("scale").result())
"""
compare_with_reference(
    "printf 'y ~ scale(x)' > formula.txt",
    *(
        Run(
            [
                "import functools, numpy as np, recell, statsmodels.formula.api as smf",
                definition,
                TASK.replace("FORMULA", formula),
            ]
        )
        for definition, formula in ([(FUNCTION, CONSTANT)] if IS_CONTROL else CASES)
    ),
    refusal_pattern="scale",
)
