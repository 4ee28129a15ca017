"""Drives a FrameDecoder without TLS."""

import io

from duotrain.net import frames


def iterate_frames(content, decoder=None):
    """Yield each complete frame of `content`."""
    decoder, source = decoder or frames.FrameDecoder(), io.BytesIO(content)
    while sum(map(source.readinto, decoder.parts)) == decoder.byte_count:
        if frame := decoder.advance():
            yield frame
        assert sum(memoryview(part).nbytes for part in decoder.parts) == decoder.byte_count > 0
