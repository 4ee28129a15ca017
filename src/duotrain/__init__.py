"""Two-server secure training that is bit-identical to central training."""

import sys

# Frames, stored words and the pseudorandom streams are all read in the host's byte order.
if sys.byteorder != "little":
    raise SystemExit(
        "error: this host is big-endian, so it would compute wrong shares and misread stored "
        "files; run duotrain on a little-endian host, such as x86-64 or AArch64"
    )
