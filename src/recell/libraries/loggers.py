"""Reading the configuration of loggers, for cells and tasks alike."""

import logging

_DERIVED_ATTRIBUTES = frozenset({"name", "parent", "manager", "_cache"})
_DEFAULT_ATTRIBUTES = vars(logging.Logger(""))


def read_logger_settings() -> dict[logging.Logger, dict[str, object]]:
    """Return the attributes in which each logger differs from a new one. Creating a logger is no change."""
    settings: dict[logging.Logger, dict[str, object]] = {}
    for logger in (logging.root, *logging.root.manager.loggerDict.values()):
        if isinstance(logger, logging.Logger):
            for name, value in vars(logger).items():
                if name not in _DERIVED_ATTRIBUTES and (
                    name not in _DEFAULT_ATTRIBUTES or value != _DEFAULT_ATTRIBUTES[name]
                ):
                    settings.setdefault(logger, {})[name] = value
    return settings
