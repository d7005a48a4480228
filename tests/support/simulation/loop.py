"""A deterministic asyncio event loop with virtual time, whose tasks belong to simulated processes."""

import asyncio
import collections
import contextvars
import functools
from collections.abc import Coroutine

_current_process: contextvars.ContextVar["Process | None"] = contextvars.ContextVar("process", default=None)


class Process:
    """The tasks and callbacks that descend from `call` or `spawn`. They pause and die together."""

    def __init__(self, host: str) -> None:
        self.host = host
        self.is_alive = True
        self.is_paused = False
        self.tasks: dict[asyncio.Task, None] = {}
        self.deferred_handles: list[asyncio.Handle] = []
        self._context = contextvars.copy_context()
        self._context.run(_current_process.set, self)

    def call(self, function, *arguments):
        return self._context.copy().run(function, *arguments)

    def call_soon(self, function, *arguments) -> None:
        asyncio.get_running_loop().call_soon(function, *arguments, context=self._context.copy())

    def spawn(self, coroutine: Coroutine) -> asyncio.Task:
        return self.call(asyncio.create_task, coroutine)

    def pause(self) -> None:
        self.is_paused = self.is_alive

    def resume(self) -> None:
        self.is_paused = False
        if self.deferred_handles:
            handles, self.deferred_handles = self.deferred_handles, []
            asyncio.get_running_loop()._ready.extend(handles)

    def kill(self) -> None:
        """Cancel every task. The network ignores whatever they send while they unwind."""
        self.is_alive = False
        for task in list(self.tasks):
            task.cancel()
        self.resume()


class _ReadyQueue(collections.deque):
    """Moves the callbacks of a paused process to that process, at the moment when they would run."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._cancelled_handle = asyncio.Handle(None, (), loop)
        self._cancelled_handle.cancel()

    def popleft(self) -> asyncio.Handle:
        handle = super().popleft()
        if (process := handle._context.get(_current_process)) and process.is_paused:
            process.deferred_handles.append(handle)
            return self._cancelled_handle
        return handle


class SimulationLoop(asyncio.BaseEventLoop):
    """Advances the clock to the next timer whenever no callback is ready."""

    def __init__(self) -> None:
        super().__init__()
        self._time = 0.0
        self._selector = self
        self._ready = _ReadyQueue(self)

    def time(self) -> float:
        return self._time

    def select(self, timeout):
        if timeout is None:
            raise RuntimeError("deadlock: no callback or timer is pending")
        self._time += timeout
        return []

    def create_task(self, coroutine, **options):
        task = super().create_task(coroutine, **options)
        if process := _current_process.get():
            process.tasks[task] = None
            task.add_done_callback(process.tasks.pop)
            if not process.is_alive:
                task.cancel()
        return task

    def _process_events(self, events) -> None:
        pass

    def _write_to_self(self) -> None:
        pass


def schedule_event(delay: float, function, *arguments) -> None:
    """Schedule `function` outside any process, so that no pause or kill affects it."""
    asyncio.get_running_loop().call_later(delay, function, *arguments, context=contextvars.Context())


def get_time() -> float:
    return asyncio.get_running_loop().time()


async def wait_until(predicate, timeout: float = 60.0) -> None:
    async with asyncio.timeout(timeout):
        while not predicate():
            await asyncio.sleep(0.01)


def run_simulation(main: Coroutine):
    """Run `main` in virtual time. An exception that no task retrieved fails the simulation."""
    reports = []
    with asyncio.Runner(loop_factory=SimulationLoop) as runner:
        runner.get_loop().set_exception_handler(lambda loop, report: reports.append(report))
        result = runner.run(main)
        if reports:
            raise RuntimeError(reports[0]["message"]) from reports[0].get("exception")
        return result


def simulated(test):
    """Decorate an asynchronous test so that it runs in virtual time."""

    @functools.wraps(test)
    def run_test(*arguments, **fixtures) -> None:
        run_simulation(test(*arguments, **fixtures))

    return run_test
