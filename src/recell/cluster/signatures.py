"""Signing with a credential's key. credentials.py would double the time of a client's imports for that."""

from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from recell.rpc.credential import Credential


def sign_message(credential: Credential, message: bytes) -> bytes:
    key = serialization.load_pem_private_key(credential.private_key.encode(), None)
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    return key.sign(message, ec.ECDSA(hashes.SHA256()))
