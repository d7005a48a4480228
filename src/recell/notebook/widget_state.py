"""The state of displayed widgets, without which a notebook file cannot render them.

It is saved in the `transient` field of a cell's messages, so a restored cell has it too.
"""

import re
import sys
from collections.abc import Iterable
from typing import Any

from recell.notebook.outputs import WIDGET_MIME_TYPE, convert_to_json
from recell.notebook.records import Message

STATE_MIME_TYPE = "application/vnd.jupyter.widget-state+json"
_REFERENCE_PREFIX = "IPY_MODEL_"


def attach_widget_states(messages: Iterable[Message]) -> None:
    """Add to each of `messages` the present state of the widget that it shows, and of that widget's parts."""
    module = sys.modules.get("ipywidgets.widgets.widget")
    widgets = getattr(module, "_instances", {})
    for message in messages if widgets else ():
        if view := message.content.get("data", {}).get(WIDGET_MIME_TYPE):
            states: dict[str, Any] = {}
            for model_id in (model_ids := [view["model_id"]]):
                if model_id in widgets and model_id not in states:
                    states[model_id] = convert_to_json(widgets[model_id]._get_embed_state())
                    model_ids += re.findall(rf"{_REFERENCE_PREFIX}(\w+)", str(states[model_id]))
            if states:
                message.content.setdefault("transient", {})[STATE_MIME_TYPE] = states


def build_widget_metadata(messages: Iterable[Message]) -> dict[str, Any]:
    """Return the notebook metadata for the widgets in `messages`, in the form that nbclient writes."""
    states: dict[str, Any] = {}
    for message in messages:
        states |= (message.content.get("transient") or {}).get(STATE_MIME_TYPE, {})
    document = {"version_major": 2, "version_minor": 0, "state": states}
    return {"widgets": {STATE_MIME_TYPE: document}} if states else {}
