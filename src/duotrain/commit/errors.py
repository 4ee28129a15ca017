"""Errors of the commit package. A node handles those with a class here instead of exiting."""

from duotrain.errors import DuotrainError, HaltError, StorageError


class SessionError(DuotrainError):
    """The session with the other server cannot continue. Close its connection and reconnect."""

    is_transient = True


class PrunedPayloadError(DuotrainError):
    """The payload is no longer retained. Replay from `Ledger.get_replay_records` instead."""


class InvalidChainError(StorageError):
    """Stored or received records are undecodable or do not form a hash chain."""


class LostDataError(HaltError):
    """No coordinator of either server has an intact copy of a confirmed record or payload."""


def create_invalid_chain_error(cause: Exception) -> SessionError:
    return SessionError(f"The peer sent an invalid chain: {cause}.")


def create_lost_record_error(index: int) -> LostDataError:
    return LostDataError(
        f"Neither server has an intact copy of record {index}; restore the state "
        "directory of either server from a backup that has this record."
    )


def create_lost_payload_error(digest: bytes, index: int) -> LostDataError:
    return LostDataError(
        f"Neither server has an intact copy of payload {digest.hex()} of "
        f"record {index}; restore that file, or both state directories, from a backup."
    )
