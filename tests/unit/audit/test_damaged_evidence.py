"""Empty fingerprint logs are reported, and corrupt payloads of old validations are repaired."""

import asyncio

import pytest

from duotrain.audit.log_audit import audit_directories
from duotrain.commit.errors import SessionError
from duotrain.commit.fingerprints import FINGERPRINT_FILE_NAME
from duotrain.commit.persistence.payload_files import get_payload_path
from duotrain.commit.replication import session
from support.ledger_pair import run_with_pair


@run_with_pair
async def test_audit_fails_if_both_servers_have_empty_fingerprint_logs(pair):
    (pair.directories[0] / FINGERPRINT_FILE_NAME).write_bytes(b"")  # As after a disk loss.
    assert audit_directories(pair.directories).findings == []
    assert audit_directories(pair.directories[:1]).findings == []
    (pair.directories[1] / FINGERPRINT_FILE_NAME).write_bytes(b"")
    (finding,) = audit_directories(pair.directories).findings
    assert "no seed fingerprint" in finding.message


@run_with_pair
async def test_one_reconnection_repairs_several_corrupt_validation_payloads(pair, monkeypatch):
    records = await pair.commit_kinds(*["step", "validation"] * 4, "step", "checkpoint")
    await asyncio.gather(*(ledger.prune(records[-1].index) for ledger in pair.ledgers))
    pair.close()
    for record in records:
        if record.kind == "validation":
            digest = record.payload_digests["released"]
            get_payload_path(pair.directories[1], digest).write_bytes(b"x")
    monkeypatch.setattr(session, "CHECK_BATCH_INTERVAL_SECONDS", 3600)
    await pair.restart()
    monkeypatch.setattr(session, "CHECK_BATCH_INTERVAL_SECONDS", 0)
    await pair.connect()
    with pytest.raises(SessionError, match="must be copied"):
        await asyncio.wait_for(pair.sessions[1].wait_for_failure(), 30)
    await pair.connect()
    assert audit_directories(pair.directories).findings == []
