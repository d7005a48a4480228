"""The record of issued credentials, which maps a user or node to the serial numbers to revoke."""

import datetime
from collections.abc import Sequence

import msgspec

from recell.cluster.credentials import get_expiry, get_serial
from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.private_files import write_private_file
from recell.formats.errors import InvalidInputError
from recell.rpc.credential import Credential


class IssuedCredential(msgspec.Struct, frozen=True):
    user: str
    role: str
    serial: str
    expires: datetime.datetime


def list_credentials(directory: ClusterDirectory) -> list[IssuedCredential]:
    try:
        return msgspec.json.decode(directory.ledger_file.read_bytes(), type=list[IssuedCredential])
    except FileNotFoundError:
        return []
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"cannot read {directory.ledger_file}: {error}") from None


def record_credentials(directory: ClusterDirectory, credentials: Sequence[Credential]) -> None:
    """Add the `credentials` that are not listed yet. The caller holds the directory's lock."""
    records = list_credentials(directory)
    additions = [
        IssuedCredential(item.user, item.role, get_serial(item), get_expiry(item)) for item in credentials
    ]
    merged = list(dict.fromkeys(records + additions))
    if merged != records:
        write_private_file(directory.ledger_file, msgspec.json.format(msgspec.json.encode(merged)).decode())
