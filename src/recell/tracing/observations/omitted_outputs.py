"""The outputs that a bundle omits. One is assumed only after work that wrote it at the author's site."""

from collections.abc import Callable, Iterable

from recell.formats.assumptions import FileLayout
from recell.formats.trace import Observation
from recell.tracing.files.states import ABSENT

# The signature of the observation that replaces a task's write. A reader has the same digest.
OMITTED_WRITE = b"omitted write"
# That of an observation in which the author's own work found an omitted output absent, before its write.
AUTHOR_ABSENCE = b"absent for the author"


class OmittedOutputs:
    """`select_unwritten_reads` returns those of the tasks' observations that must hold without an assumption.

    A notebook's executor sets it, because that depends on the cells before the running one.
    `reused_paths` collects those that the reused tasks of the running cell would have written.
    """

    def __init__(self, layout: FileLayout) -> None:
        self.select_unwritten_reads: Callable[[Iterable[Observation]], list[Observation]] = lambda _: []
        self.reused_paths: set[str] = set()
        self._identities = {(item.kind, item.subject, item.state) for item in layout.omitted_outputs}

    def __bool__(self) -> bool:
        return bool(self._identities)

    def is_absent(self, observation: Observation, present_state: bytes) -> bool:
        identity = (observation.kind, observation.subject, observation.state)
        return present_state == ABSENT and identity in self._identities

    def add_reused_task(self, observations: Iterable[Observation]) -> None:
        if self:
            self.reused_paths.update(item.subject for item in observations if item.signature == OMITTED_WRITE)
