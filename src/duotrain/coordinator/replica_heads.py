"""Tells a replica that kept an earlier run's state from one that shows a loss at both servers."""

from duotrain.commit.ledger import Ledger
from duotrain.commit.record import EMPTY_CHAIN_HASH, compute_record_hash
from duotrain.errors import HaltError
from duotrain.net.connection import Connection
from duotrain.protocol import messages


def is_from_earlier_run(ledger: Ledger, hello: messages.SiloHello) -> bool:
    """A new run needs two empty servers and an empty replica of every silo, so another setup
    record than the replica's proves that every party has started again. Until the setup, replica 0
    decides for its silo. A rewind to the empty chain continues the replica's run."""
    if hello.head is None or EMPTY_CHAIN_HASH in (hello.head.rewind_hash, ledger.get_rewind_hash()):
        return False
    if not ledger.record_count:
        return hello.replica_index > 0
    setup = ledger.get_latest("setup")
    return setup is not None and hello.setup_hash not in (b"", compute_record_hash(setup))


async def check_replica_head(ledger: Ledger, connection: Connection) -> bool:
    """Return False after stopping an earlier run's replica. Raise HaltError for a lost record."""
    hello: messages.SiloHello = connection.hello
    try:
        await ledger.check_silo_head(hello.head, connection.peer_name)
    except HaltError as error:
        replica_name = f"replica {hello.replica_index} of {connection.peer_name}"
        if not is_from_earlier_run(ledger, hello):
            raise HaltError(
                f"{error} If {replica_name} has the state directory of an earlier run, give it an "
                "empty one instead."
            ) from None
        stop_replica(
            connection,
            f"{replica_name} has the state directory of another run than the servers; give it an "
            f"empty one. If it belongs to the current run instead: {error}",
        )
        return False
    return True


def stop_replica(connection: Connection, reason: str) -> None:
    connection.send(messages.Finish(reason))  # After a refusal alone, it would retry.
    connection.refuse(reason)
