"""What a kernel prepares between its start and its first cell."""

import contextlib
import threading
from concurrent.futures import Future

from recell.client.session import Session, start_session
from recell.fingerprint.environment import preload_metadata
from recell.formats.errors import RecellError
from recell.notebook.jupyter.checkpoint_names import prefetch_location
from recell.notebook.jupyter.kernel_checkpoints import IDLE_TIMEOUT


class PendingSession:
    """Connects in the background, which also starts the embedded cluster if that is the one in use."""

    def __init__(self, directory: str, notebook_path: str) -> None:
        self._directory, self._notebook_path = directory, notebook_path
        self._future: Future[Session] = Future()
        self._is_taken = threading.Event()
        self._release_lock = threading.Lock()
        threading.Thread(target=self._connect, name="recell-connect", daemon=True).start()

    def get_session(self) -> Session:
        """Wait for the connection. If that attempt had failed before this call, make another."""
        if self._future.done() and self._future.exception():
            return start_session(self._directory)
        session = self._future.result()
        with self._release_lock:
            self._is_taken.set()
        session.resume()
        return session

    def _connect(self) -> None:
        try:
            session = start_session(
                self._directory,
                start_requests=lambda item: item.store.start(prefetch_location(item, self._notebook_path)),
            )
        except Exception as error:
            self._future.set_exception(error)
            return
        self._future.set_result(session)
        session.store.start_connections()
        preload_metadata()
        self._is_taken.wait(IDLE_TIMEOUT)
        with self._release_lock, contextlib.suppress(RecellError):
            if not self._is_taken.is_set():
                session.release()  # A notebook that is only open must not hold back GC.
