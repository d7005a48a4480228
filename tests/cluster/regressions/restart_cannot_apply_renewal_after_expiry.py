"""The documented renewal cannot recover a cluster whose node certificates have expired.

Trigger: the store nodes' certificates expire while they run. The operator runs `credential renew`, which says to run
  `cluster restart`. The script shortens the certificates' lifetime with the test cluster's own CA.
Effect: `restart` restarts nothing, and fails with "an administrator must run `recell credential renew`". Each
  command names the other, and the cluster stays unusable.
Cause: server/launcher.py, `restart_cluster`, first waits for a TLS call to every old store process.
--control gives the shortened certificates one day.
"""

import datetime
import json
import time
import tomllib

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

LIFETIME = 12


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


def check_renewal(cluster):
    cluster.require_command("cluster", "init", "--dir", cluster.directory, "--stores", 2, "--workers", 1)
    authority = json.loads((cluster.directory / "authority.json").read_text())["cluster"]
    authority_key = serialization.load_pem_private_key(authority["private_key"].encode(), None)
    deadline = time.time() + LIFETIME
    expiry = datetime.datetime.fromtimestamp(deadline + 86400 * IS_CONTROL, datetime.UTC)
    for path in (cluster.directory / "nodes").glob("*.toml"):
        shorten_certificate(path, authority_key, expiry)
    cluster.start_cluster()
    time.sleep(max(0, deadline + 2 - time.time()))
    cluster.require_command("credential", "renew")
    restart = cluster.run_command("cluster", "restart", "--timeout", 15)
    listing = cluster.run_command("list")
    return "restart 0, list 0", f"restart {restart.returncode}, list {listing.returncode}"


run_in(Deployment, check_renewal)
