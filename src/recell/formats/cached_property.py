"""A `cached_property` that computes its value once, also if several threads read it at the same time.

`functools.cached_property` has no lock since Python 3.12, and one lock for all instances before that.
"""

import functools
import os
import threading
from typing import TYPE_CHECKING, Any, TypeVar

_Value = TypeVar("_Value")

# By the id of an instance and the attribute name, during a computation. Instances thus remain picklable.
_locks: "dict[tuple[int, str], threading.RLock]" = {}
os.register_at_fork(after_in_child=_locks.clear)  # The threads that hold them do not exist in a child.


class cached_property(functools.cached_property[_Value]):  # noqa: TID251
    """Locks each attribute of each instance separately. A read of a computed value takes no lock."""

    if not TYPE_CHECKING:  # The overloads of the base class apply.

        def __get__(self, instance: object, owner: type | None = None) -> Any:
            if instance is None:
                return self
            values, key = vars(instance), (id(instance), self.attrname)
            with _locks.setdefault(key, threading.RLock()):
                if self.attrname in values:
                    value = values[self.attrname]
                else:
                    # After an exception the lock stays in `_locks`, because other threads may wait for it.
                    # If the computation reads the attribute again, the first finished value stands.
                    value = values.setdefault(self.attrname, self.func(instance))
                _locks.pop(key, None)
                return value
