"""A real S3-compatible server, SeaweedFS, on loopback with dummy credentials."""

import contextlib
import json
import shutil
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import fsspec
import pytest

from tests.support.cluster import reserve_port, wait_until

BUCKET = "climate"
_ACCESS_KEY, _SECRET_KEY = "dummy-access-key", "dummy-secret-key"
# In seconds, above the timeout of a test. SeaweedFS completes an upload that its client has given up, so the
# first attempt of a repeated upload can overwrite a later one.
_READ_TIMEOUT = 3600


@contextlib.contextmanager
def run_s3_server(directory: Path) -> Iterator[dict[str, str]]:
    """Yield the environment variables that reach a new server with BUCKET. Skips the test without `weed`."""
    if not shutil.which("weed"):
        pytest.skip("needs SeaweedFS (`weed`) on PATH")
    names = [
        f"{service}.port{suffix}"
        for service in ("master", "volume", "filer", "s3")
        for suffix in ("", ".grpc")
    ]
    ports = {name: reserve_port() for name in names}
    credentials = [{"accessKey": _ACCESS_KEY, "secretKey": _SECRET_KEY}]
    identity = {"name": "tester", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    environment = {
        "AWS_ACCESS_KEY_ID": _ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": _SECRET_KEY,
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{ports['s3.port']}",
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "no_proxy": "127.0.0.1",
    }
    command = [
        *("weed", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"),
        *("-master.electionTimeout=100ms", "-master.volumeSizeLimitMB=256", "-volume.max=64"),
        *("-s3", "-s3.config=s3.json", "-s3.ip.bind=127.0.0.1", "-s3.port.iceberg=0"),
        *("-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"),
        *(f"-{name}={port}" for name, port in ports.items()),
    ]
    with (
        open(directory / "server.log", "wb") as log,
        subprocess.Popen(command, cwd=directory, stdout=log, stderr=log) as server,
    ):
        try:
            with pytest.MonkeyPatch.context() as monkeypatch:
                for name, value in environment.items():
                    monkeypatch.setenv(name, value)
                monkeypatch.setattr("s3fs.S3FileSystem.read_timeout", _READ_TIMEOUT)
                wait_until(lambda: _is_listening(ports["s3.port"]), background=server)
                file_system = fsspec.filesystem("s3", **get_storage_options(environment))
                file_system.mkdir(BUCKET)
                # The first upload waits for the bucket's volumes, at times beyond other processes' timeouts.
                file_system.pipe_file(f"{BUCKET}/first-upload", b"1")
                file_system.rm_file(f"{BUCKET}/first-upload")
                yield environment
        finally:
            server.kill()


def get_storage_options(environment: dict[str, str]) -> dict[str, str]:
    return {"key": _ACCESS_KEY, "secret": _SECRET_KEY, "endpoint_url": environment["AWS_ENDPOINT_URL"]}


def _is_listening(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0
