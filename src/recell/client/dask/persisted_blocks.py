"""The present values of persisted blocks that a function has modified in place.

Under Dask's threads a persisted array holds its blocks, so such a change reaches every collection that was or
will be derived from it. Here a block is an immutable Future, of which saved layers hold many copies. One
setting of the notebook therefore maps the identity of a block to its present content, and a cell that adds to
it is volatile.

Arrays that were persisted from equal graphs have equal keys and contents, but blocks of their own. So each
array gets a label: the digest of its contents, and the first number that no earlier array with those contents
has taken. A setting marks each label as taken, so a cell depends only on earlier persists of equal arrays.
"""

import functools
import itertools
import json
from collections.abc import Iterable, Mapping
from typing import Any

from recell.client.dask.settings import SavedSettings
from recell.client.refs import Ref, RefList
from recell.formats.cell_links import attach_links, split_links
from recell.formats.content import pack_links
from recell.formats.digest import hash_parts
from recell.tracing.scope import mark_volatile

_SETTING = "modified blocks of persisted Dask arrays"
_LABEL_PREFIX = "the persisted Dask array "

# A block's key, the Ref that `persist` gave it, and its array's label, which is empty under a Client.
Block = tuple[Any, Ref, str]


class PersistedBlocks(SavedSettings):
    def __init__(self) -> None:
        self._read_names: set[str] = set()
        super().__init__()

    def take_label(self, refs: Iterable[Ref]) -> str:
        """Return the label of a new array whose blocks are `refs`."""
        digest = hash_parts(*RefList(refs).get_contents())[:8].hex()
        labels = (f"{digest}-{number}" for number in itertools.count())
        label = next(label for label in labels if not self._get_setting(_LABEL_PREFIX + label))
        self._changes[_LABEL_PREFIX + label] = b"exists"
        return label

    def has_labels(self) -> bool:
        return any(name.startswith(_LABEL_PREFIX) for name in self._settings)

    def release_labels(self, settings: Iterable[str]) -> bool:
        """Free the labels that a cell took by making `settings`. Return whether there are any."""
        names = [name for name in settings if name.startswith(_LABEL_PREFIX) and name in self._settings]
        self._changes |= dict.fromkeys(names, b"")
        return bool(names)

    def has_modified_blocks(self) -> bool:
        return bool(self._get_contents())

    def get_present_ref(self, key: Any, ref: Ref, label: str) -> Ref:
        if type(key) is not tuple or not self._get_contents() or ref.column.results[ref.index] is None:
            return ref
        content = self._get_contents().get(_identify_block(key, ref, label))
        return RefList.from_contents([bytes.fromhex(content)])[0] if content else ref

    def replace_blocks(self, blocks: Iterable[Block], values: RefList) -> None:
        mark_volatile("modified the blocks of a persisted Dask array in place")
        pairs = zip(blocks, values.get_contents(), strict=True)
        self._set_contents(
            self._get_contents() | {_identify_block(*block): item.hex() for block, item in pairs}
        )

    def reset_blocks(self, blocks: Iterable[tuple[Any, Ref]], label: str = "") -> None:
        """Discard the modifications of `blocks`, which were just persisted again."""
        if contents := self._get_contents():
            names = {_identify_block(*block, label) for block in blocks}
            self._set_contents({name: item for name, item in contents.items() if name not in names})

    def capture_changes(self) -> tuple[dict[str, bytes], set[str]]:
        """Return the changed settings, and the names of those whose earlier value had an effect."""
        read_names, self._read_names = self._read_names, set()
        return dict(self._changes), read_names

    def _get_setting(self, name: str) -> bytes:
        self._read_names.add(name)
        return super()._get_setting(name)

    def _get_contents(self) -> dict[str, str]:
        return _decode_contents(self._get_setting(_SETTING))

    def _set_contents(self, contents: dict[str, str]) -> None:
        links = pack_links(map(bytes.fromhex, sorted(contents.values())))
        self._changes[_SETTING] = attach_links(json.dumps(contents, sort_keys=True).encode(), links)


def has_modifications(settings: Mapping[str, bytes]) -> bool:
    """Return whether any persisted block differs from its saved content in a state with `settings`."""
    return bool(_decode_contents(settings.get(_SETTING, b"")))


@functools.lru_cache(maxsize=1)
def _decode_contents(setting: bytes) -> dict[str, str]:
    return dict(json.loads(split_links(setting)[0] or b"{}"))


def _identify_block(key: Any, ref: Ref, label: str) -> str:
    name, *indexes = key if type(key) is tuple else (key,)
    return hash_parts(*(str(part).encode() for part in (label or name, *indexes, ref.digest)))[:16].hex()


persisted_blocks = PersistedBlocks()
