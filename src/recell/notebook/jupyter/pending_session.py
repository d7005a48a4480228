"""What a kernel prepares between its start and its first cell."""

import threading
from concurrent.futures import Future

from recell.client.session import Session, start_session
from recell.fingerprint.environment import get_providers


class PendingSession:
    """Connects in the background, which also starts the embedded cluster if that is the one in use."""

    def __init__(self, directory: str) -> None:
        self._directory = directory
        self._future: Future[Session] = Future()
        threading.Thread(target=self._connect, name="recell-connect", daemon=True).start()

    def get_session(self) -> Session:
        """Wait for the connection. If that attempt had failed before this call, make another."""
        if self._future.done() and self._future.exception():
            return start_session(self._directory)
        session = self._future.result()
        session.resume()
        return session

    def _connect(self) -> None:
        try:
            session = start_session(self._directory)
            session.release()  # A notebook that is only open must not hold back GC.
        except Exception as error:
            self._future.set_exception(error)
            return
        self._future.set_result(session)
        session.store.start_connections()
        get_providers("recell")  # Reads the index of installed packages, which every saved cell needs.
