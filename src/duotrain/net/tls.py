"""TLS 1.3 sessions on memory buffers, without I/O.

OpenSSL does all of TLS. This module calls the build inside `cryptography` through the binding
that pyOpenSSL uses, because `ssl` has the system's older AES-GCM code and both `ssl` and
pyOpenSSL add copies. The calls that every message needs go through _records.c instead
(journal/transport.md).
"""

import ctypes
import functools
import mmap
import os
import struct
import threading
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from cryptography.hazmat.bindings._rust import _openssl
from cryptography.hazmat.bindings.openssl.binding import Binding

from duotrain.errors import ConfigError
from duotrain.net import _records
from duotrain.net.errors import ProtocolError
from duotrain.net.frames import Part

# Plaintext bytes per socket call. A chunk stays in the L2 cache between the cipher and the kernel.
CHUNK_BYTES = 256 * 1024
_CIPHER_SUITE = b"TLS_AES_256_GCM_SHA384"
_X509_V_ERR_EE_KEY_TOO_SMALL = 66
# Unlike those of cffi, its callbacks need no memory that is both writable and executable.
_VERIFY_CALLBACK_TYPE = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int, ctypes.c_void_p)

_binding: Any = Binding()
_ffi, _lib = _binding.ffi, _binding.lib
_NATIVE_FUNCTION_NAMES = (
    *("BIO_new_mem_buf", "BIO_set_mem_eof_return", "BIO_read", "ERR_clear_error"),
    *("SSL_get_error", "SSL_read", "SSL_set_bio", "SSL_write"),
)

_UNKNOWN = "is unknown; add it to every party's consortium file"
_EXPIRED = "has expired; rotate it and add the new one to every party's consortium file"
_NOT_YET_VALID = "is not valid yet; check the clocks of both machines"
# Keys are X509_V_ERR_* codes. Any other code means that no pinned certificate matched.
_VERIFY_PROBLEMS = {9: _NOT_YET_VALID, 10: _EXPIRED}
# Keys are OpenSSL reason codes for a received alert: 1000 plus the alert's number in RFC 8446.
_ALERT_PROBLEMS = {1042: _NOT_YET_VALID, 1045: _EXPIRED, 1048: _UNKNOWN}


class TlsContext:
    """One side's key and pinned certificates, and the input buffer that its sessions share.

    All sessions of a context must receive in one thread.
    """

    def __init__(self, key_path: Path, password: bytes | None, is_server: bool) -> None:
        self.is_server = is_server
        self.handle = _ffi.gc(_lib.SSL_CTX_new(_lib.TLS_method()), _lib.SSL_CTX_free)
        self.input_buffer, self.input_address = _allocate_scratch(CHUNK_BYTES)
        self._pinned_certificates: set[bytes] = set()
        verify_mode = _lib.SSL_VERIFY_PEER | _lib.SSL_VERIFY_FAIL_IF_NO_PEER_CERT
        self._verify_callback = _VERIFY_CALLBACK_TYPE(
            functools.partial(_run_verification, self._pinned_certificates)
        )
        address = ctypes.cast(self._verify_callback, ctypes.c_void_p).value
        callback = _ffi.cast("int (*)(int, X509_STORE_CTX *)", address)
        _lib.SSL_CTX_set_verify(self.handle, verify_mode, callback)
        # Without resumption, every connection verifies the peer's certificate.
        _lib.SSL_CTX_set_options(self.handle, _lib.SSL_OP_NO_TICKET)
        _lib.SSL_CTX_set_session_cache_mode(self.handle, _lib.SSL_SESS_CACHE_OFF)
        path = os.fsencode(key_path)
        if not (
            _lib.SSL_CTX_set_min_proto_version(self.handle, _lib.TLS1_3_VERSION)
            and _lib.SSL_CTX_set_ciphersuites(self.handle, _CIPHER_SUITE)
            and _lib.SSL_CTX_use_certificate_file(self.handle, path, _lib.SSL_FILETYPE_PEM)
            and (key := _parse_private_key(key_path.read_bytes(), password))
            and _lib.SSL_CTX_use_PrivateKey(self.handle, key)
            and _lib.SSL_CTX_check_private_key(self.handle)
        ):
            reason = _pop_error()[1]
            key_path.open("rb").close()  # OpenSSL's reason omits the errno of a failed open.
            raise ConfigError(f"cannot load {key_path} ({reason}); restore it from a backup")

    def trust_certificate(self, der: bytes, party_name: str) -> None:
        """Accept peers that present the certificate `der`."""
        self._pinned_certificates.add(_encode_certificate(_parse_certificate(der, party_name)))


class TlsSession:
    """One connection's TLS state. A method that raises ProtocolError may leave an alert to send.

    After the handshake, one thread at a time may call `encrypt` and `take_output`, beside the
    thread that receives.
    """

    def __init__(self, context: TlsContext, tls_name: str | None = None) -> None:
        """A client sends `tls_name` as the server name, for routing. Nothing verifies it."""
        self._context = context
        self._handle = _ffi.gc(_lib.SSL_new(context.handle), _lib.SSL_free)
        # SSL_set_bio transfers ownership, so SSL_free frees both BIOs.
        sink = _lib.BIO_new(_lib.BIO_s_mem())
        _lib.SSL_set_bio(self._handle, _lib.BIO_new(_lib.BIO_s_mem()), sink)
        self._address, self._sink_address = _get_address(self._handle), _get_address(sink)
        set_state = _lib.SSL_set_accept_state if context.is_server else _lib.SSL_set_connect_state
        set_state(self._handle)
        if tls_name is not None:
            _lib.SSL_set_tlsext_host_name(self._handle, tls_name.encode())

    def feed(self, byte_count: int) -> None:
        """Use the first `byte_count` bytes of the context's `input_buffer` as input, uncopied.

        The caller must consume all of them before it overwrites that buffer.
        """
        _records.set_input(
            self._address, self._sink_address, self._context.input_address, byte_count
        )

    def advance_handshake(self) -> bool:
        """Process the input and return whether the handshake is complete."""
        _lib.ERR_clear_error()
        result = _lib.SSL_do_handshake(self._handle)
        if result != 1 and _lib.SSL_get_error(self._handle, result) != _lib.SSL_ERROR_WANT_READ:
            raise self._create_error()
        return bool(result == 1)

    def get_peer_certificate(self) -> bytes:
        """Return the DER certificate of the peer of a complete handshake."""
        certificate = _ffi.gc(_lib.SSL_get_peer_certificate(self._handle), _lib.X509_free)
        return _encode_certificate(certificate)

    def decrypt_into(self, parts: list[Part], offset: int) -> int:
        """Fill `parts` from byte `offset` on, as far as the input goes. Return the new offset."""
        offset = _records.decrypt_into(self._address, parts, offset)
        if offset < 0:
            raise self._create_error()
        return offset

    def encrypt(self, parts: list[Part], offset: int) -> int:
        """Encrypt up to CHUNK_BYTES of `parts` from byte `offset` on. Return the new offset."""
        offset = _records.encrypt_parts(self._address, parts, offset, offset + CHUNK_BYTES)
        if offset < 0:
            raise ProtocolError(f"TLS cannot encrypt ({_pop_error()[1]})")
        return offset

    def take_output(self) -> memoryview:
        """Remove and return the output, as a view that this thread's next call overwrites."""
        buffer, address = _thread_buffers.output
        return buffer[: _records.read_output(self._sink_address, address, len(buffer))]

    def _create_error(self) -> ProtocolError:
        code, text = _pop_error()
        verify_result = _lib.SSL_get_verify_result(self._handle)
        if verify_result != 0:
            return ProtocolError(f"its certificate {_VERIFY_PROBLEMS.get(verify_result, _UNKNOWN)}")
        if code in _ALERT_PROBLEMS:
            return ProtocolError(
                f"it reports that this party's certificate {_ALERT_PROBLEMS[code]}"
            )
        return ProtocolError(f"TLS failed ({text}); check that the peer is a duotrain node")


def _run_verification(pinned_certificates: set[bytes], _is_valid: int, address: int) -> int:
    """Return 0 after an exception, which would give OpenSSL an undefined result."""
    try:
        return _verify_peer(pinned_certificates, _ffi.cast("X509_STORE_CTX *", address))
    except BaseException:
        return 0


def _verify_peer(pinned_certificates: set[bytes], store_context: Any) -> int:
    """Return 1 if the peer's certificate is pinned and within its validity period.

    The pin authorizes a certificate, whatever its issuer and its extensions, so this overrides
    OpenSSL's verdicts. Its trust store is empty, so it accepts no certificate without this call.
    """
    certificate = _lib.X509_STORE_CTX_get0_cert(store_context)
    if _lib.X509_STORE_CTX_get_error(store_context) == _X509_V_ERR_EE_KEY_TOO_SMALL:
        return 0
    error, now = _lib.X509_V_OK, datetime.now(UTC)
    if _encode_certificate(certificate) not in pinned_certificates:
        error = _lib.X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY
    elif not (start := _convert_time(_lib.X509_getm_notBefore(certificate))) or now < start:
        error = _lib.X509_V_ERR_CERT_NOT_YET_VALID
    elif not (end := _convert_time(_lib.X509_getm_notAfter(certificate))) or now > end:
        error = _lib.X509_V_ERR_CERT_HAS_EXPIRED
    _lib.X509_STORE_CTX_set_error(store_context, error)
    return int(error == _lib.X509_V_OK)


def _encode_certificate(certificate: Any) -> bytes:
    sink = _ffi.gc(_lib.BIO_new(_lib.BIO_s_mem()), _lib.BIO_free)
    _lib.i2d_X509_bio(sink, certificate)
    pointer = _ffi.new("char **")
    byte_count = _lib.BIO_get_mem_data(sink, pointer)
    return bytes(_ffi.buffer(pointer[0], byte_count))


def _get_address(pointer: Any) -> int:
    return int(_ffi.cast("uintptr_t", pointer))


def _allocate_scratch(byte_count: int) -> tuple[memoryview, int]:
    """Return a view and the address of a mapping whose pages cost no memory until used."""
    mapping = mmap.mmap(-1, byte_count, flags=mmap.MAP_PRIVATE)
    return memoryview(mapping), _get_address(_ffi.from_buffer(mapping))


class _ThreadBuffers(threading.local):
    def __init__(self) -> None:
        self.output = _allocate_scratch(2 * CHUNK_BYTES)


_thread_buffers = _ThreadBuffers()
_addresses = [_get_address(_ffi.addressof(_openssl.lib, name)) for name in _NATIVE_FUNCTION_NAMES]
_records.set_functions(struct.pack(f"{len(_addresses)}P", *_addresses))


def _pop_error() -> tuple[int, str]:
    """Empty OpenSSL's error queue and return the reason code and text of its first entry."""
    error = _lib.ERR_get_error()
    _lib.ERR_clear_error()
    text = _lib.ERR_reason_error_string(error)
    description = "no reason given" if text == _ffi.NULL else _ffi.string(text).decode()
    return _lib.ERR_GET_REASON(error), description


def read_expiry_time(der: bytes, party_name: str) -> datetime:
    """Return the end of a certificate's validity, without the memory of `cryptography.x509`."""
    certificate = _parse_certificate(der, party_name)
    if (expiry_time := _convert_time(_lib.X509_getm_notAfter(certificate))) is None:
        raise _create_certificate_error(party_name)
    return expiry_time


def _convert_time(asn1_time: Any) -> datetime | None:
    """Return None if `asn1_time` is malformed."""
    time = _lib.ASN1_TIME_to_generalizedtime(asn1_time, _ffi.NULL)
    if time == _ffi.NULL:
        return None
    text = _ffi.string(_lib.ASN1_STRING_get0_data(_ffi.cast("ASN1_STRING *", time)))
    _lib.ASN1_GENERALIZEDTIME_free(time)
    return datetime.strptime(text[:14].decode(), "%Y%m%d%H%M%S").replace(tzinfo=UTC)


def compute_name_hashes(der: bytes) -> tuple[int, int]:
    """Return OpenSSL's hashes of a certificate's subject and issuer, whatever their encoding."""
    certificate = _parse_certificate(der, "")
    subject = _lib.X509_get_subject_name(certificate)
    return _lib.X509_NAME_hash(subject), _lib.X509_NAME_hash(_lib.X509_get_issuer_name(certificate))


def can_decrypt_key(pem: bytes, password: bytes) -> bool:
    """Return whether `password` decrypts the private key in `pem`."""
    can_decrypt = bool(_parse_private_key(pem, password))
    _lib.ERR_clear_error()
    return can_decrypt


def _parse_private_key(pem: bytes, password: bytes | None) -> Any:
    """Return NULL on failure. A NULL password would make OpenSSL prompt on the terminal."""
    source = _ffi.gc(_lib.BIO_new_mem_buf(pem, len(pem)), _lib.BIO_free)
    text = _ffi.new("char[]", password or b"")
    key = _lib.PEM_read_bio_PrivateKey(source, _ffi.NULL, _ffi.NULL, text)
    return _ffi.gc(key, _lib.EVP_PKEY_free)


def _parse_certificate(der: bytes, party_name: str) -> Any:
    source = _ffi.gc(_lib.BIO_new_mem_buf(der, len(der)), _lib.BIO_free)
    certificate = _ffi.gc(_lib.d2i_X509_bio(source, _ffi.NULL), _lib.X509_free)
    if certificate == _ffi.NULL:
        raise _create_certificate_error(party_name)
    return certificate


def _create_certificate_error(party_name: str) -> ConfigError:
    return ConfigError(
        f"a certificate of {party_name!r} in the consortium file is corrupt "
        f"({_pop_error()[1]}); use the content of its certificate.pem"
    )
