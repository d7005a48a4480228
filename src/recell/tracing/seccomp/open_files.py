"""Finds the files that the processes of one observation have open, mapped, entered or locked."""

import contextlib
import os

from recell.tracing.seccomp.kernel import read_process_fields


class OpenFiles:
    """Covers the processes of the threads that were added to `thread_ids`. Paths are physical."""

    def __init__(self) -> None:
        self.thread_ids: set[int] = set()
        self._process_ids: set[int] = set()

    def list_open_paths(self) -> set[str]:
        paths = {path for _, _, path in self._list_descriptors()}
        for process_id in self._process_ids:
            with contextlib.suppress(OSError), open(f"/proc/{process_id}/maps", "rb") as mappings:
                paths.add(os.readlink(f"/proc/{process_id}/cwd"))
                paths.update(os.fsdecode(line[line.find(b"/") : -1]) for line in mappings)
        return paths

    def list_locked_paths(self, prefixes: tuple[str, ...], includes_shared: bool) -> set[str]:
        """Return the locked files whose paths start with one of `prefixes`."""
        paths: set[str] = set()
        for process_id, descriptor, path in self._list_descriptors():
            if path.startswith(prefixes):
                with contextlib.suppress(OSError), open(f"/proc/{process_id}/fdinfo/{descriptor}") as fields:
                    locks = (line for line in fields if line.startswith("lock:"))
                    paths.update(path for lock in locks if includes_shared or " WRITE " in lock)
        return paths

    def _list_descriptors(self) -> list[tuple[int, str, str]]:
        """Return the process id, name and path of each open descriptor."""
        while self.thread_ids:
            if (thread_id := self.thread_ids.pop()) not in self._process_ids:
                with contextlib.suppress(OSError):
                    self._process_ids.add(int(read_process_fields(thread_id, "status")["Tgid"]))
        descriptors = []
        for process_id in list(self._process_ids):
            try:
                names = os.listdir(f"/proc/{process_id}/fd")
            except OSError:
                self._process_ids.remove(process_id)
                continue
            for name in names:
                with contextlib.suppress(OSError):
                    descriptors.append((process_id, name, os.readlink(f"/proc/{process_id}/fd/{name}")))
        return descriptors
