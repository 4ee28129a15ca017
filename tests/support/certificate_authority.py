"""A root CA with an intermediate, which issues certificates as a bank's CA would."""

from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa

from duotrain.cli.main import run_command

PEM = serialization.Encoding.PEM


def create_key(key_type):
    if key_type == "rsa":
        return rsa.generate_private_key(65537, 2048)
    return ec.generate_private_key(ec.SECP384R1())


def encode_key(key, password=None):
    encryption = serialization.NoEncryption()
    if password:
        encryption = serialization.BestAvailableEncryption(password)
    return key.private_bytes(PEM, serialization.PrivateFormat.TraditionalOpenSSL, encryption)


def encode_chain(chain):
    return b"".join(certificate.public_bytes(PEM) for certificate in chain)


def run_keygen(directory, *arguments):
    return run_command(["keygen", directory.name, *map(str, ("--identity", directory, *arguments))])


class CertificateAuthority:
    def __init__(self, name, key_type="ec"):
        self._chain, self._key = [], create_key(key_type)
        self._chain = self.issue_chain(self._key.public_key(), f"CN={name} root", is_ca=True)
        key = create_key(key_type)
        self._chain = self.issue_chain(key.public_key(), f"CN={name} intermediate", is_ca=True)
        self._key = key

    def issue_chain(self, public_key, subject, is_ca=False, day_count=90, age_days=9):
        """Return a new certificate, whose only usage is serverAuth, and its issuers."""
        name, now = x509.Name.from_rfc4514_string(subject), datetime.now(UTC)
        issuer = self._chain[0].subject if self._chain else name
        validity = now - timedelta(days=age_days), now + timedelta(days=day_count)
        builder = x509.CertificateBuilder().issuer_name(issuer).subject_name(name)
        builder = builder.public_key(public_key).serial_number(x509.random_serial_number())
        builder = builder.not_valid_before(validity[0]).not_valid_after(validity[1])
        builder = builder.add_extension(x509.BasicConstraints(is_ca, None), True)
        builder = builder.add_extension(x509.ExtendedKeyUsage([x509.OID_SERVER_AUTH]), False)
        return [builder.sign(self._key, hashes.SHA256()), *self._chain]

    def certify_request(self, directory, *arguments):
        """Run `keygen --csr` with `arguments`, and install the answer."""
        assert run_keygen(directory, "--csr", *arguments) == 0
        request = x509.load_pem_x509_csr((directory / "request.csr").read_bytes())
        assert request.is_signature_valid
        chain = self.issue_chain(request.public_key(), request.subject.rfc4514_string())
        (path := directory.with_suffix(".crt")).write_bytes(encode_chain(chain))
        assert run_keygen(directory, "--certificate", path) == 0

    def certify_key(self, directory, key, password=None, day_count=90):
        """Install a key that `keygen` did not create, with its certificate."""
        chain = self.issue_chain(key.public_key(), "O=Example AG", day_count=day_count)
        (path := directory.with_suffix(".crt")).write_bytes(encode_chain(chain))
        (key_path := directory.with_suffix(".key")).write_bytes(encode_key(key, password))
        assert run_keygen(directory, "--certificate", path, "--key", key_path) == 0
