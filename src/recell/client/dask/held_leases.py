"""The leases of locks.py that this process holds. Restoring a cell neither takes nor returns one."""


class HeldLeases:
    def __init__(self) -> None:
        # The description of each lock, by the id of its lease.
        self._locks: dict[int, str] = {}
        self._changes: dict[int, str] = {}

    def add_lease(self, lease: object, lock: str) -> None:
        self._locks[id(lease)] = lock
        self._changes[id(lease)] = f"ended while it held {lock}"

    def remove_lease(self, lease: object) -> None:
        lock = self._locks.pop(id(lease))
        if self._changes.pop(id(lease), None) is None:
            self._changes[-id(lease)] = f"released {lock}, which an earlier cell acquired"

    def take_volatile_reasons(self) -> list[str]:
        """Describe the net changes since the last call."""
        changes, self._changes = self._changes, {}
        return sorted(set(changes.values()))


held_leases = HeldLeases()
