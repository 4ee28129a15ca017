"""Signs statements for any party of an AgentConsortium, and adds them to one agent's store."""

import asyncio

from duotrain.agent.assessment import Assessment
from duotrain.agent.statements import Approval, sign_statement
from duotrain.agent.submitter import create_submission
from support.agent_harness import ALPHA, BETA

PARTIES = "north", "south", ALPHA, BETA


def publish_statement(files, store, statement):
    signed = sign_statement(files.load_settings(statement.party).credential, statement)
    store.add_statements([(signed, statement)])
    return signed.compute_id()


def submit_run(files, store, **fields):
    return publish_statement(files, store, create_submission(files.load_settings(ALPHA), **fields))


def publish_approvals(files, store, run_id, proposal_id, names=PARTIES, **fields):
    for name in names:
        approval = Approval(party=name, run_id=run_id, proposal_id=proposal_id, **fields)
        publish_statement(files, store, approval)


def submit_private_run(files, store, approver, seed, warm_start=None, **fields):
    run_id = submit_run(files, store, **fields)
    approver._assessments[run_id] = Assessment(private_seed=seed, warm_start=warm_start), 0.0
    return run_id


def approve_runs(approver, *run_ids):
    asyncio.run(approver.record_decision("approve", list(run_ids), ""))
