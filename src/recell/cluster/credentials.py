"""The certificate authority of a cluster."""

import datetime
import ipaddress
from collections.abc import Sequence

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from recell.formats.errors import InvalidInputError
from recell.rpc.credential import Credential, Role

AUTHORITY_LIFETIME = datetime.timedelta(days=20 * 365)
CREDENTIAL_LIFETIME = datetime.timedelta(days=2 * 365)
_CLOCK_SKEW_ALLOWANCE = datetime.timedelta(days=2)


class Signer(msgspec.Struct, frozen=True):
    """`serial` has the form of `Identity.serial`, and `expiry_time` is in Unix seconds."""

    role: str
    serial: str
    expiry_time: float


class Authority(msgspec.Struct, frozen=True):
    """A CA certificate and its private key, as PEM text."""

    certificate: str
    private_key: str

    def __repr__(self) -> str:
        return "Authority()"

    def issue_credential(
        self,
        user: str,
        role: Role,
        *,
        hosts: Sequence[str] = (),
        lifetime: datetime.timedelta = CREDENTIAL_LIFETIME,
    ) -> Credential:
        """Create a key and a client and server certificate. Only etcd's certificates need `hosts`."""
        if not 1 <= len(user.encode(errors="replace")) <= 64 or "/" in user or not user.isprintable():
            raise InvalidInputError(f"user name {user!r} must be 1 to 64 printable bytes without '/'")
        authority_key = serialization.load_pem_private_key(self.private_key.encode(), None)
        assert isinstance(authority_key, ec.EllipticCurvePrivateKey)
        key = ec.generate_private_key(ec.SECP256R1())
        issuer = x509.load_pem_x509_certificate(self.certificate.encode()).subject
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH, ExtendedKeyUsageOID.SERVER_AUTH]
        key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key())
        builder = (
            _start_certificate(_build_name(user, role), issuer, key, lifetime, is_authority=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(key_identifier, critical=False)
        )
        if hosts:
            names = x509.SubjectAlternativeName([_build_host_name(host) for host in hosts])
            builder = builder.add_extension(names, critical=False)
        return Credential(
            user, role, self.certificate, _sign_certificate(builder, authority_key), _encode_key(key)
        )


def create_authority(name: str) -> Authority:
    """Create a self-signed CA."""
    key = ec.generate_private_key(ec.SECP256R1())
    subject = _build_name(name, "recell authority")
    builder = _start_certificate(subject, subject, key, AUTHORITY_LIFETIME, is_authority=True)
    return Authority(_sign_certificate(builder, key), _encode_key(key))


def get_serial(credential: Credential) -> str:
    """Return the serial number in the form of `Identity.serial`."""
    return format(x509.load_pem_x509_certificate(credential.certificate.encode()).serial_number, "x")


def get_expiry(credential: Credential) -> datetime.datetime:
    return x509.load_pem_x509_certificate(credential.certificate.encode()).not_valid_after_utc


def find_signer(authority: str, certificate: str, message: bytes, signature: bytes) -> Signer | None:
    """Describe `certificate`, if it is from `authority` and `signature` of `message` is its own."""
    try:
        signer = x509.load_pem_x509_certificate(certificate.encode())
        signer.verify_directly_issued_by(x509.load_pem_x509_certificate(authority.encode()))
        key = signer.public_key()
        assert isinstance(key, ec.EllipticCurvePublicKey)
        key.verify(signature, message, ec.ECDSA(hashes.SHA256()))
    except (InvalidSignature, TypeError, ValueError):
        return None
    role = str(signer.subject.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME)[0].value)
    return Signer(role, format(signer.serial_number, "x"), signer.not_valid_after_utc.timestamp())


def _start_certificate(
    subject: x509.Name,
    issuer: x509.Name,
    key: ec.EllipticCurvePrivateKey,
    lifetime: datetime.timedelta,
    *,
    is_authority: bool,
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _CLOCK_SKEW_ALLOWANCE)
        .not_valid_after(now + lifetime)
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _build_name(common_name: str, unit: str) -> x509.Name:
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, unit),
            x509.NameAttribute(NameOID.COMMON_NAME, common_name),
        ]
    )


def _build_host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _sign_certificate(builder: x509.CertificateBuilder, key: ec.EllipticCurvePrivateKey) -> str:
    return builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM).decode()


def _encode_key(key: ec.EllipticCurvePrivateKey) -> str:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    ).decode()
