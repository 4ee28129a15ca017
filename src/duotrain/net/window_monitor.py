"""Detects a connection whose congestion window, and not its link, limits a burst."""

import socket
import struct

MIN_SLOWDOWN_FACTOR = 2
MIN_DELAY_SECONDS = 0.1
_TCP_INFO = struct.Struct("@16xI56xII16xI44xI")
"""The fields snd_mss, snd_ssthresh, snd_cwnd, total_retrans and min_rtt in linux/tcp.h."""


class WindowMonitor:
    """CUBIC and Reno shrink the window at each loss, whatever its cause. BBR does not."""

    def __init__(self, sock: socket.socket) -> None:
        self._socket = sock
        self._retransmission_count = 0

    def poll_window(self, byte_count: int, bytes_per_second: float) -> bool:
        """Return whether a loss since the last call has left a window that delays a burst.

        The burst has byte_count bytes, and bytes_per_second is its share of the link.
        """
        try:
            get_option = self._socket.getsockopt
            fields = _TCP_INFO.unpack(
                get_option(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            )
            segment_bytes, threshold, window, retransmission_count, round_trip_microseconds = fields
            if retransmission_count == self._retransmission_count:
                return False
            self._retransmission_count = retransmission_count
            if get_option(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).startswith(b"bbr"):
                return False
        except (OSError, AttributeError, struct.error):
            return False
        # After an idle period, the window is back at the threshold within a few round trips.
        round_trip_count = byte_count / (segment_bytes * max(threshold, window))
        link_seconds = byte_count / bytes_per_second
        max_seconds = max(MIN_SLOWDOWN_FACTOR * link_seconds, link_seconds + MIN_DELAY_SECONDS)
        return bool(round_trip_count * round_trip_microseconds / 1e6 > max_seconds)
