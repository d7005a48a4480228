"""Structured logs: one JSON object per line on standard error."""

import datetime
import json
import logging
import os

from recell.formats.errors import InvalidInputError

_STANDARD_ATTRIBUTES = {*vars(logging.makeLogRecord({})), "message"}


class JsonFormatter(logging.Formatter):
    """Includes the fields that a caller passes as `extra`."""

    def __init__(self, node_id: str) -> None:
        super().__init__()
        self._node_id = node_id

    def format(self, record: logging.LogRecord) -> str:
        created = datetime.datetime.fromtimestamp(record.created, datetime.UTC)
        fields = {
            "time": created.isoformat(timespec="milliseconds"),
            "level": record.levelname,
            "node": self._node_id,
            "logger": record.name,
            "message": record.getMessage(),
            **{name: value for name, value in vars(record).items() if name not in _STANDARD_ATTRIBUTES},
        }
        if record.exc_info:
            fields["traceback"] = self.formatException(record.exc_info)
        return json.dumps(fields, default=repr)


def configure_logging(node_id: str) -> None:
    """Log at `$RECELL_LOG_LEVEL`, by default INFO."""
    level_name = os.environ.get("RECELL_LOG_LEVEL", "INFO").upper()
    if level_name not in logging.getLevelNamesMapping():
        raise InvalidInputError(f"RECELL_LOG_LEVEL must be DEBUG, INFO, WARNING or ERROR, not {level_name!r}")
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(node_id))
    logging.basicConfig(level=level_name, handlers=[handler], force=True)
    logging.captureWarnings(True)
