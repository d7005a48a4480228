"""Reducer for Pillow's images. Their `__setstate__` leaves the palette for the next use to apply."""

from typing import Any

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import Reduction, Reference, reduce_unchecked, register_reducer


@register_reducer("PIL.Image.Image", subclasses=True)
def _reduce_image(image: Any, encoder: Encoder) -> Reduction | Reference:
    reduction = reduce_unchecked(image, encoder)
    if isinstance(reduction, Reference) or reduction.state is None:
        return reduction
    return reduction._replace(state=(reduction.state, image.palette), state_setter=set_image_state)


def set_image_state(image: Any, state: tuple[Any, Any]) -> None:
    from PIL.Image import Image

    image.__setstate__(state[0])
    Image.load(image)  # The method of a subclass needs the attributes of its file.
    image.palette = state[1]
