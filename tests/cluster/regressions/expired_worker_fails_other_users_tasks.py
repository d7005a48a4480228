"""A worker whose credential has expired keeps taking tasks, and fails those that submit nested tasks.

Trigger: the credential of one additional worker expires while it runs. The script shortens its lifetime with the
  test cluster's own CA. The client's credential and the other worker are valid.
Effect: `cluster status` shows the worker as up, and it logs nothing. A map of parent tasks fails with "this
  credential has expired", which the user reads as their own.
Cause: expiry is checked only in the TLS handshake. The worker keeps its connections, but each task process opens
  new ones, and its AuthenticationError becomes the task's failure instead of moving the task to another worker.
--control gives the credential one more day.
"""

import datetime
import json
import subprocess
import time
import tomllib

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

LIFETIME = 15
SCRIPT = """
import time, recell
@recell.task
def compute_square(index):
    return index * index
@recell.task
def submit_square(index):
    time.sleep(0.2)
    return compute_square.submit(index).result()
try:
    print(sum(submit_square.map(range(20)).result()))
except Exception as error:
    print(repr(error))
"""


def shorten_certificate(path, authority_key, expiry):
    text = path.read_text()
    old_pem = tomllib.loads(text)["credential"]["certificate"]
    old = x509.load_pem_x509_certificate(old_pem.encode())
    builder = x509.CertificateBuilder(
        old.issuer, old.subject, old.public_key(), old.serial_number, extensions=list(old.extensions)
    )
    builder = builder.not_valid_before(old.not_valid_before_utc).not_valid_after(expiry)
    new_pem = builder.sign(authority_key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM).decode()
    path.write_text(text.replace(old_pem, new_pem))


def check_expiry(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 1)
    path = cluster.root / "worker.toml"
    cluster.require_command("credential", "issue", "workers", "--role", "worker", "-o", path)
    authority = json.loads((cluster.directory / "authority.json").read_text())["cluster"]
    authority_key = serialization.load_pem_private_key(authority["private_key"].encode(), None)
    deadline = time.time() + LIFETIME
    expiry = datetime.datetime.fromtimestamp(deadline + 86400 * IS_CONTROL, datetime.UTC)
    shorten_certificate(path, authority_key, expiry)
    cluster.processes.append(
        subprocess.Popen(["recell", "node", path, "--slots=2"], env=cluster.environment, cwd=cluster.root)
    )
    time.sleep(deadline + 2 - time.time())
    return "2470", get_last_line(cluster.run_python("-c", SCRIPT))


run_in(Deployment, check_expiry)
