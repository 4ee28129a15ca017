"""The rules for pinned plans: the row counts that a step must use, although it has not committed.

A step's sum may be released before its commit only once both servers hold the same pin. Until
then, a pin with a higher revision may replace it. So of two different pins for one step, only the
one with the higher revision can have been released.
"""

from collections.abc import Callable, Sequence

import msgspec

MAX_PINNED_STEP_COUNT = 3


class Pin(msgspec.Struct, frozen=True, array_like=True):
    """The plan of one step.

    Attributes:
        revision: Chosen by the orchestrator. It orders the pins of one step.
        rewind_hash: The rewind that this server's operator had approved when the pin was made.
    """

    step: int
    row_counts: tuple[int, ...]
    revision: int
    rewind_hash: bytes | None


def merge_pins(first: Sequence[Pin], second: Sequence[Pin]) -> list[Pin]:
    """Return the union in step order. The higher revision wins a step, and `first` wins a tie.

    A plan depends on the plans before it, so a side whose plan loses also loses its later pins.
    """
    sides = [{pin.step: pin for pin in pins} for pins in (first, second)]
    merged = []
    for step in sorted(sides[0].keys() | sides[1].keys()):
        if candidates := [side[step] for side in sides if step in side]:
            winner = max(candidates, key=lambda pin: pin.revision)
            merged.append(winner)
            sides = [
                side for side in sides if side.get(step, winner).row_counts == winner.row_counts
            ]
    return merged


def find_open_pins(
    pins: Sequence[Pin], head_step: int, get_committed_plan: Callable[[int], tuple[int, ...]]
) -> list[Pin]:
    """Return the pins after `head_step`, unless an earlier pin's step committed another plan."""
    open_pins = [pin for pin in pins if pin.step > head_step]
    if open_pins and any(
        pin.step <= head_step and get_committed_plan(pin.step) != pin.row_counts for pin in pins
    ):
        return []
    return open_pins


def encode_pins(pins: Sequence[Pin]) -> bytes:
    return msgspec.msgpack.encode(pins)


def decode_pins(content: bytes) -> list[Pin]:
    return msgspec.msgpack.decode(content, type=list[Pin]) if content else []
