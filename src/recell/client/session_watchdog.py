"""A detached process that renews a client's GC session while a native call holds the client's GIL.

The client sends its session token through a pipe at every renewal interval. The process acts only when those
messages stop and the client is neither dead nor suspended. It runs this file as a script, and imports
nothing of recell until then.
"""

import contextlib
import os
import select
import sys

_READ_SIZE = 1 << 20


class SessionWatchdog:
    """The client's side. `config` is its ClusterConfig as JSON, and `timeout` is in seconds."""

    def __init__(self, config: bytes, timeout: float) -> None:
        import subprocess

        # The read end stays open here too, so that a write never raises SIGPIPE.
        self._reader, self._writer = os.pipe()
        command = [sys.executable, "-P", __file__, str(os.getpid()), str(timeout), str(len(config))]
        # The shell exits at once. A child of the client would block user code that waits for all children.
        subprocess.run(
            ["/bin/sh", "-c", 'exec 3<&0; "$@" <&3 3<&- &', "sh", *command],
            check=True,
            stdin=self._reader,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            cwd="/",
            start_new_session=True,
        )
        while config:
            config = config[os.write(self._writer, config) :]
        os.set_blocking(self._writer, False)

    def send_token(self, token: bytes) -> None:
        """Report the client's SessionToken as JSON, or b"" if it has none."""
        with contextlib.suppress(BlockingIOError):
            os.write(self._writer, token + b"\n")

    def close(self) -> None:
        self.send_token(b"")  # A fork of the client may keep the pipe open.
        os.close(self._reader)
        os.close(self._writer)


def _watch_client(client_pid: int, timeout: float, config_size: int) -> None:
    config = token = b""
    while len(config) < config_size and (data := os.read(0, config_size - len(config))):
        config += data
    # A fork of the client may keep the pipe open after the client has exited.
    while os.path.exists(f"/proc/{client_pid}"):
        if select.select([0], [], [], timeout)[0]:
            if not (data := os.read(0, _READ_SIZE)):
                return
            token = data.splitlines()[-1]
        elif token:
            _renew_session(client_pid, config, token, timeout)


def _renew_session(client_pid: int, config: bytes, token: bytes, timeout: float) -> None:
    import asyncio

    import msgspec
    import psutil

    from recell.cluster.catalog_messages import RENEW_SESSION, SessionToken
    from recell.cluster.config import ClusterConfig
    from recell.cluster.store_client import StoreClient
    from recell.formats.errors import RecellError

    async def send_renewal() -> None:
        with contextlib.closing(
            await StoreClient.connect(msgspec.json.decode(config, type=ClusterConfig))
        ) as client:
            await client.call_any(RENEW_SESSION, msgspec.json.decode(token, type=SessionToken))

    with contextlib.suppress(RecellError, TimeoutError, psutil.NoSuchProcess):
        if psutil.Process(client_pid).status() not in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE):
            asyncio.run(asyncio.wait_for(send_renewal(), timeout))


if __name__ == "__main__":
    _watch_client(int(sys.argv[1]), float(sys.argv[2]), int(sys.argv[3]))
