"""What a coordinator's memory of consent to a second model covers."""

import msgspec

from duotrain.commit.files import add_checksum
from duotrain.coordinator.finished_consents import FinishedConsents
from duotrain.coordinator.rewound_releases import REWOUND_RELEASES_FILE_NAME, RewoundReleases
from duotrain.protocol.messages import SiloHello
from ledger_pair import run_with_pair


@run_with_pair
async def test_recipient_is_stored_for_one_bank_and_one_model(pair):
    def open_store():
        return RewoundReleases(pair.directories[0], pair.ledgers[0])

    earlier_content = add_checksum(msgspec.msgpack.encode([{}, b"first"]))
    (pair.directories[0] / REWOUND_RELEASES_FILE_NAME).write_bytes(earlier_content)
    assert open_store().has_consent(b"first")
    assert not open_store().is_recipient("bank-a", b"first")
    open_store().store_consent(b"first", ["bank-a"])
    open_store().store_consent(b"first", [])
    assert open_store().is_recipient("bank-a", b"first")
    assert not open_store().is_recipient("bank-b", b"first")
    assert not open_store().is_recipient("bank-a", b"second")
    open_store().store_consent(b"second", ["bank-b"])
    assert not open_store().is_recipient("bank-a", b"second")


def test_finished_bank_consents_only_to_its_export_and_through_every_replica():
    def add_hello(replica_index, export_hash, is_allowed):
        hello = SiloHello(
            replica_index, 1, 0, b"", None, export_hash, allows_gradient_sharing=is_allowed
        )
        consents.add_hello("bank-a", hello)
        return consents.has_consent("bank-a", b"export")

    consents = FinishedConsents()
    assert not add_hello(0, b"", True)
    assert not add_hello(0, b"rewound", True)
    assert add_hello(0, b"export", True)
    assert not consents.has_consent("bank-b", b"export")
    assert not add_hello(1, b"", False)
    assert add_hello(1, b"", True)
    assert not add_hello(0, b"export", False)
