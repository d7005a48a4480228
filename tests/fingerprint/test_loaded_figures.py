"""A replay continues from a loaded figure, and has to give the digest that the live one gave."""

import io

import numpy as np
from matplotlib.backend_bases import FigureManagerBase
from matplotlib.backends.backend_agg import FigureCanvasAgg
from matplotlib.figure import Figure
from matplotlib.path import Path

from tests.support.serialization import compute_digest, copy_value


def draw_figure(figure):
    figure.savefig(io.BytesIO(), bbox_inches="tight")


def test_figure_is_saved_without_its_window():
    figure = Figure(figsize=(1, 1))
    FigureManagerBase(FigureCanvasAgg(figure), 1)
    figure.subplots(2)
    loaded = copy_value(figure)
    for item in (figure, loaded):
        draw_figure(item)
    assert compute_digest(loaded) == compute_digest(figure)


def test_observer_of_user_code_is_saved():
    figure = Figure()
    figure.add_axobserver(lambda item: item.set_label("changed"))
    (loaded := copy_value(figure)).subplots()
    assert loaded.get_label() == "changed"


def test_digest_ignores_which_empty_paths_share_their_vertices():
    """Loading merges equal empty paths, so a loaded figure shares other arrays than the live one."""
    vertices = np.empty((0, 2))
    first, second = (
        [Path(vertices), Path(item, _interpolation_steps=180)] for item in (vertices, vertices.copy())
    )
    assert compute_digest(first) == compute_digest(second)
