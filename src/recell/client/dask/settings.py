"""State that one Dask computation leaves for later ones, which a notebook saves as settings."""

import contextlib
from collections.abc import Iterator


class SavedSettings:
    """Holds the settings that earlier cells made, and the changes of the running cell."""

    def __init__(self) -> None:
        self.apply_settings({})

    def apply_settings(self, settings: dict[str, bytes]) -> None:
        self._settings = settings
        self._changes: dict[str, bytes] = {}

    @contextlib.contextmanager
    def use_settings(self, settings: dict[str, bytes]) -> Iterator[None]:
        """Apply `settings` temporarily, leaving no trace in what is captured."""
        previous = self._settings, self._changes
        self.apply_settings(settings)
        try:
            yield
        finally:
            self._settings, self._changes = previous

    def _get_setting(self, name: str) -> bytes:
        return self._changes.get(name, self._settings.get(name, b""))
