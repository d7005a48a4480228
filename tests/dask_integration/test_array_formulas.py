"""Which user functions are computed inside their consumers instead of being saved."""

import numpy as np
import pytest

from recell.client.dask.graph.costs import Kind, estimate_profile


def classify_body(body):
    scope = {"__name__": "__main__", "np": np, "scale": 2.5, "weights": np.ones(3), "helper": abs}
    exec(f"def function(u, v=1):\n    {body}", scope)
    return estimate_profile([scope["function"]]).kind


@pytest.mark.parametrize(
    "body",
    [
        "return np.sqrt(u**2 + v**2) * scale",
        "anomaly = u - u.mean(axis=0); return np.where(anomaly >= v, -anomaly, 0)",
    ],
)
def test_formula_is_a_cheap_step(body):
    assert classify_body(body) is Kind.INEXACT


@pytest.mark.parametrize(
    "body",
    [
        "u += 1; return u",
        "u **= 2; return u",
        "u.sort(); return u",
        "return np.add(u, 1, out=v)",
        "return u @ v",
        "return u[:, None] - v",
        "return u.reshape(-1, 1) - v",
        "return u * weights",
        "return helper(u)",
        "return print(u)",
        "return u if v else v",
        "return [item + 1 for item in u]",
        "return u + np.random.random()",
        "return np.median(u)",
    ],
)
def test_other_function_is_opaque(body):
    assert classify_body(body) is Kind.OPAQUE
