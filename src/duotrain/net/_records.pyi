"""Only tls.py calls these. session and sink are the addresses of an SSL and of its output BIO.

An offset counts bytes of the concatenation of parts, which are C-contiguous buffers.
"""

from duotrain.net.frames import Part

def set_functions(addresses: bytes, /) -> None:
    """Store the packed addresses of the OpenSSL functions. Call this first."""

def set_input(session: int, sink: int, input_address: int, byte_count: int, /) -> None:
    """Replace the session's input, without a copy."""

def decrypt_into(session: int, parts: list[Part], offset: int, /) -> int:
    """Fill parts from offset on, until the input ends. Return the new offset, or -1 on an error."""

def encrypt_parts(session: int, parts: list[Part], offset: int, stop: int, /) -> int:
    """Encrypt from offset up to stop, in full records. Return the new offset, or -1 on an error."""

def read_output(sink: int, output_address: int, byte_count: int, /) -> int:
    """Move at most byte_count encrypted bytes to output_address, and return their number."""
