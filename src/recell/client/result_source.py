"""What a Ref or a File needs from this process's session, which itself depends on their modules."""

from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Protocol

if TYPE_CHECKING:
    from recell.client.results import ResultColumn, Segment
    from recell.cluster.blocking_store import BlockingStore
    from recell.formats.content import Content
    from recell.formats.digest import Buffer


class ResultEvaluator(Protocol):
    """Evaluator implements this."""

    def add_callback(self, column: "ResultColumn", index: int, callback: Callable[[], object]) -> None: ...

    def split_result(self, column: "ResultColumn", index: int, count: int) -> "ResultColumn": ...

    def cancel_segments(self, segments: Sequence["Segment"]) -> None: ...

    def recover_contents(self, contents: list["Content"]) -> list[list["Buffer"]]: ...

    def flag_incomplete_calls(self) -> None: ...


class ResultSource(Protocol):
    """Submitter implements this."""

    store: "BlockingStore"

    @property
    def evaluator(self) -> ResultEvaluator: ...

    def get_unfinished_polls(self) -> dict[object, set[int]] | None: ...

    def add_awaited_segment(self, owner: object, indices: range) -> None: ...

    def retain_values(self, contents: list["Content"]) -> None: ...

    def print_task_output(self) -> None: ...


class CurrentSource:
    """session.py sets `source`. `get_or_start` starts a session if there is none. The package binds it."""

    source: ResultSource | None = None
    get_or_start: Callable[[], ResultSource]


current = CurrentSource()
