"""A cell's outputs as Jupyter messages: recording them, and converting them for a notebook file."""

import json
import re
from base64 import b64encode
from collections.abc import Iterable, Sequence
from typing import Any

from recell.formats.digest import hash_parts
from recell.notebook.records import Message

WIDGET_MIME_TYPE = "application/vnd.jupyter.widget-view+json"

_PROGRESS_BAR = re.compile(r"\[\d\d:\d\d.*/\w+\]")
_ADDRESS = re.compile(r"0x[0-9a-f]{6,}")
_TIMING_OUTPUT = re.compile(r"^Wall time: |per loop \(mean ", re.MULTILINE)


class OutputRecorder:
    """Collects messages, dropping those that a later `clear_output` or display update replaces."""

    def __init__(self) -> None:
        self._messages: list[Message] = []
        self._clears_on_next_output = False

    def add_message(self, message_type: str, content: dict[str, Any]) -> None:
        if message_type == "clear_output":
            self._clears_on_next_output = bool(content.get("wait"))
            if not self._clears_on_next_output:
                self._clear_messages()
            return
        if message_type == "update_display_data":
            self._add_update(Message(message_type, content))
            return
        if self._clears_on_next_output:
            self._clear_messages()
        if message_type != "stream":
            content = {key: value for key, value in content.items() if key != "execution_count"}
            self._messages.append(Message(message_type, content))
        elif self._messages and self._messages[-1].content.get("name") == content["name"]:
            self._messages[-1].content["text"].append(content["text"])
        else:
            self._messages.append(Message("stream", {"name": content["name"], "text": [content["text"]]}))

    def get_messages(self) -> list[Message]:
        return [_join_stream(message) if message.type == "stream" else message for message in self._messages]

    def _add_update(self, update: Message) -> None:
        self._messages = [
            message
            for message in self._messages
            if message.type != update.type or _get_display_id(message) != _get_display_id(update)
        ]
        self._messages.append(update)

    def _clear_messages(self) -> None:
        self._messages = [message for message in self._messages if message.type == "update_display_data"]
        self._clears_on_next_output = False


class OutputConverter:
    """Converts the messages of consecutive cells to nbformat outputs. Updates may reach earlier cells."""

    def __init__(self) -> None:
        self._displays: dict[str | None, list[dict[str, Any]]] = {}

    def convert_messages(self, messages: Iterable[Message], execution_count: int) -> list[dict[str, Any]]:
        outputs = []
        for message in messages:
            fields = {key: value for key, value in message.content.items() if key != "transient"}
            display_id = _get_display_id(message)
            if message.type == "update_display_data":
                for output in self._displays.get(display_id, ()):
                    output.update(fields)
                continue
            output = {"output_type": message.type, **fields}
            if message.type == "execute_result":
                output["execution_count"] = execution_count
            if display_id:
                self._displays.setdefault(display_id, []).append(output)
            outputs.append(output)
        return outputs


def convert_to_json(content: dict[str, Any]) -> dict[str, Any]:
    """Return a copy of `content` that has only JSON types. Binary data becomes base64."""
    return dict(json.loads(json.dumps(content, default=_convert_value)))


def has_live_widgets(messages: Iterable[Message]) -> bool:
    """Return whether `messages` show a widget other than a tqdm progress bar."""
    bundles = [message.content.get("data", {}) for message in messages]
    return any(
        WIDGET_MIME_TYPE in data and not _PROGRESS_BAR.search(data.get("text/plain", "")) for data in bundles
    )


def has_mime_type(messages: Iterable[Message], prefix: str) -> bool:
    return any(key.startswith(prefix) for message in messages for key in message.content.get("data", ()))


def has_timings(messages: Iterable[Message]) -> bool:
    """Return whether `messages` include the output of `%time` or `%timeit`."""
    return any(_TIMING_OUTPUT.search(message.content.get("text", "")) for message in messages)


def hash_printed_text(messages: Sequence[Message]) -> bytes:
    """Return a digest of the standard output and the displayed value, without memory addresses."""
    printed = [message.content["text"] for message in messages if message.content.get("name") == "stdout"]
    results = [get_plain_text(message) for message in messages if message.type == "execute_result"]
    return hash_parts(_ADDRESS.sub("", "".join(printed + results[-1:])).encode(errors="replace"))


def get_plain_text(message: Message) -> str:
    """Return what a terminal shows for `message`."""
    if message.type == "stream":
        return str(message.content["text"])
    if message.type == "error":
        return "\n".join(message.content["traceback"]) + "\n"
    text = message.content.get("data", {}).get("text/plain")
    return f"{text}\n" if text else ""


def _get_display_id(message: Message) -> str | None:
    display_id: str | None = (message.content.get("transient") or {}).get("display_id")
    return display_id


def _join_stream(message: Message) -> Message:
    text = "".join(message.content["text"]).encode(errors="replace").decode()
    return Message("stream", {"name": message.content["name"], "text": text})


def _convert_value(value: Any) -> Any:
    if isinstance(value, bytes):
        return b64encode(value).decode()
    for method in ("tolist", "isoformat"):
        if hasattr(value, method):
            return getattr(value, method)()
    return list(value)
