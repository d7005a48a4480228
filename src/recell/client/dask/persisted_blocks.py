"""The present values of persisted blocks that a function has modified in place.

Under Dask's threads a persisted array holds its blocks, so such a change reaches every collection that was or
will be derived from it. Here a block is an immutable Future, of which saved layers hold many copies. One
setting of the notebook therefore maps the key and the original content of a block to its present content.
A cell that adds to it is volatile, because a key can change while its variable keeps its digest.
"""

import functools
import json
from collections.abc import Iterable
from typing import Any

from recell.client.dask.settings import SavedSettings
from recell.client.refs import Ref, RefList
from recell.formats.digest import hash_parts
from recell.tracing.scope import mark_volatile

_SETTING = "modified blocks of persisted Dask arrays"


class PersistedBlocks(SavedSettings):
    """A block is identified by its Dask key and the Ref that `persist` gave it."""

    _is_read = False

    def has_modified_blocks(self) -> bool:
        return bool(self._get_contents())

    def get_present_ref(self, key: Any, ref: Ref) -> Ref:
        if type(key) is not tuple or not self._get_contents() or ref.column.results[ref.index] is None:
            return ref
        content = self._get_contents().get(_identify_block(key, ref))
        return RefList.from_contents([bytes.fromhex(content)])[0] if content else ref

    def replace_blocks(self, blocks: Iterable[tuple[Any, Ref]], values: RefList) -> None:
        mark_volatile("modified the blocks of a persisted Dask array in place")
        pairs = zip(blocks, values.get_contents(), strict=True)
        self._set_contents(
            self._get_contents() | {_identify_block(*block): item.hex() for block, item in pairs}
        )

    def reset_blocks(self, blocks: Iterable[tuple[Any, Ref]]) -> None:
        """Discard the modifications of `blocks`, which were just persisted again."""
        if contents := self._get_contents():
            names = {_identify_block(*block) for block in blocks}
            self._set_contents({name: item for name, item in contents.items() if name not in names})

    def capture_changes(self) -> tuple[dict[str, bytes], set[str]]:
        """Return the changed settings, and the names of those whose earlier value had an effect."""
        is_read, self._is_read = self._is_read, False
        return dict(self._changes), {_SETTING} if is_read else set()

    def _get_contents(self) -> dict[str, str]:
        self._is_read = True
        return _decode_contents(self._get_setting(_SETTING))

    def _set_contents(self, contents: dict[str, str]) -> None:
        self._changes[_SETTING] = json.dumps(contents, sort_keys=True).encode()


@functools.lru_cache(maxsize=1)
def _decode_contents(setting: bytes) -> dict[str, str]:
    return dict(json.loads(setting or b"{}"))


def _identify_block(key: Any, ref: Ref) -> str:
    parts = key if type(key) is tuple else (key,)
    return hash_parts(*(str(part).encode() for part in (*parts, ref.digest)))[:16].hex()


persisted_blocks = PersistedBlocks()
