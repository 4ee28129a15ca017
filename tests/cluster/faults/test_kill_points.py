"""SIGKILL of each role before and after each durable write and each message that it handles."""

import pytest

from duotrain.commit.history import read_history
from support.cluster_harness import DIVIDED_LAYERS, create_workspace
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

# The run has every kind of record, and prunes.
JOB = {
    "data": {"validation_fraction": 0.2},
    "training": {"steps": 24, "checkpoint_interval": 4, "export_interval": 12},
    "validation": {"interval": 6},
}
ROW_COUNTS = (300, 100)
KINDS = ("setup", "step", "checkpoint", "validation", "export")
SERVER_WRITES = [
    *(f"record {kind}" for kind in KINDS),
    *("payload following step", "fsync", "prune_index", "removal"),
]
CONTRIBUTIONS = [f"Contribution {name}" for name in ("server", "row_checks", "silo", "sub_bins")]
OPENINGS = [f"Opening {name}" for name in ("released", "gradient", "state")]
STORED_SHARES = ["StoredShare state", "StoredShare gradient"]
RESULT_SHARES = [f"ResultShare {name}" for name in ("state", "gradient", "check_result", "export")]
TASK_MESSAGES = ["Assignment", *STORED_SHARES, "TaskSeed", "TaskWords", "TermSeed", "Close"]
WORKER_OUTPUTS = ["TaskWords", *RESULT_SHARES, "ReleaseSeed"]
# Each test kills at every point that occurs. These points must be among them.
EXPECTED_OPERATIONS = {
    ("orchestrator", "store"): [*SERVER_WRITES, "mark step"],
    ("helper", "store"): SERVER_WRITES,
    ("bank-000", "store"): [
        *(f"head {kind}" for kind in KINDS),
        "model.safetensors",
        "result.json",
    ],
    ("orchestrator", "send"): [
        "Propose",
        "Announce",
        "Assignment",
        *STORED_SHARES,
        *OPENINGS,
        "CheckShare",
        "ChainCommit",
        "RecordDelivery",
        "Finish",
    ],
    ("orchestrator", "receive"): [
        "Accept",
        "Done",
        "ChecksPassed",
        *RESULT_SHARES,
        "ReleasedPart",
        *OPENINGS,
        "ChainAcknowledgement",
        "Applied",
    ],
    ("helper", "send"): [
        "Accept",
        "Assignment",
        *STORED_SHARES,
        "ReleasedPart",
        *OPENINGS,
        "ChainAcknowledgement",
        "ChainSummary",
        "CheckShare",
        "RecordDelivery",
    ],
    ("helper", "receive"): [
        "Propose",
        "Begin",
        *RESULT_SHARES,
        "ReleasedPart",
        *OPENINGS,
        "ChainCommit",
        "ChainSynchronized",
        "ChecksPassed",
    ],
    ("orchestrator/worker-0", "send"): [*WORKER_OUTPUTS, "MaskedShare"],
    ("orchestrator/worker-0", "receive"): [*TASK_MESSAGES, "Material", *CONTRIBUTIONS[:2]],
    ("helper/worker-0", "send"): [*WORKER_OUTPUTS, "ReleasedPart"],
    ("helper/worker-0", "receive"): [*TASK_MESSAGES, "Material", "MaskedShare", CONTRIBUTIONS[2]],
    ("bank-000", "send"): [
        "SiloHello",
        "TaskSeed",
        "Material",
        "TermSeed",
        *CONTRIBUTIONS,
        "ChecksPassed",
        "Done",
        "Applied",
    ],
    ("bank-000", "receive"): [
        "SessionConfig",
        "CheckShare",
        "Announce",
        "TaskWords",
        "ReleaseSeed",
        "ReleasedPart",
        "RecordDelivery",
    ],
}
# With two worker pairs, each owns a shard. The second also runs the checks and the clipping.
DIVIDED_JOB = {"model": DIVIDED_LAYERS, "training": {"steps": 24, "max_grad_norm": 0.1}}
CHECK_SUMS = [f"PartialSum {name}" for name in ("row_checks", "weight_squares", "clip_squares")]
SHARD_MESSAGES = ["Weights", "PartialSum server"]
EXPECTED_SIBLING_MESSAGES = {
    (0, "send"): [*SHARD_MESSAGES, *CHECK_SUMS],
    (0, "receive"): [*SHARD_MESSAGES, "ClipFactor"],
    (1, "send"): [*SHARD_MESSAGES, "ClipFactor"],
    (1, "receive"): [*SHARD_MESSAGES, *CHECK_SUMS],
}


@pytest.mark.parametrize("timing", ["before", "after"])
@pytest.mark.parametrize(("node_name", "verb"), EXPECTED_OPERATIONS)
def test_kill_at_every_point(tmp_path, node_name, verb, timing):
    with start_run(create_workspace(tmp_path, ROW_COUNTS, JOB)) as run:
        if verb != "store":
            run.advance_to(1)  # The first occurrence of a message then belongs to a training step.
        run.control.add_kill(node_name, f"{timing} {verb} *")
        run.finish_and_verify()
    points = {event["point"] for event in run.control.find_events(event="kill")}
    assert points >= {f"{timing} {verb} {name}" for name in EXPECTED_OPERATIONS[node_name, verb]}


@pytest.mark.parametrize("server_name", ["orchestrator", "helper"])
@pytest.mark.parametrize(("worker_index", "verb"), EXPECTED_SIBLING_MESSAGES)
def test_kill_of_a_shards_owner_around_each_sibling_message(
    tmp_path, server_name, worker_index, verb
):
    names = [*EXPECTED_SIBLING_MESSAGES[worker_index, verb]]
    names.append("StoredShare clip_factor" if verb == "receive" else "ResultShare gradient")
    workspace = create_workspace(tmp_path, (200, 200), DIVIDED_JOB)
    with start_run(workspace, worker_count=2, has_fixed_members=True) as run:
        run.advance_to(1)
        for name in names:
            run.control.add_kill(f"{server_name}/worker-{worker_index}", f"* {verb} {name}")
        run.finish_and_verify()
    points = {event["point"] for event in run.control.find_events(event="kill")}
    assert points == {f"{timing} {verb} {name}" for timing in ("before", "after") for name in names}


@pytest.mark.parametrize(
    ("node_name", "message_name"),
    [
        ("helper/worker-0", "TaskBatch"),
        ("orchestrator/worker-0", "TaskBatch"),
    ],
)
def test_kill_around_task_batches(tmp_path, node_name, message_name):
    """Batches need several small tasks at one worker."""
    workspace = create_workspace(tmp_path, [100] * 6, {"training": {"steps": 60}})
    with start_run(workspace, has_separate_hosts=True) as run:
        run.advance_to(1)
        run.control.add_kill(node_name, f"* {message_name}")
        run.finish_and_verify()
    assert {event["point"] for event in run.control.find_events(event="kill")} == {
        f"{timing} {verb} {message_name}"
        for timing in ("before", "after")
        for verb in ("send", "receive")
    }


@pytest.mark.parametrize(
    ("node_name", "verb"), [("bank-000", "send"), ("helper/worker-0", "receive")]
)
def test_kill_around_the_limits_of_a_slow_bank(tmp_path, node_name, verb):
    workspace = create_workspace(tmp_path, ROW_COUNTS, {"training": {"steps": 30}})
    with start_run(
        workspace, has_separate_hosts=True, planted_bug="divide_sums_on_slow_links"
    ) as run:
        run.advance_to(1)
        run.control.add_kill(node_name, "* SumLimit")
        run.finish_and_verify()
    points = {event["point"] for event in run.control.find_events(event="kill")}
    assert points == {f"{timing} {verb} SumLimit" for timing in ("before", "after")}


def test_kill_between_the_messages_of_one_phase(tmp_path):
    """An update task's material exceeds MATERIAL_MESSAGE_BYTES, which that of JOB does not."""
    layers = [{"type": "linear", "out_features": count} for count in (1024, 1)]
    job = {
        "model": {"server": [layers[0], {"type": "relu"}, layers[1]]},
        "training": {"steps": 12, "optimizer": {"type": "adam", "lr": 0.001}},
    }
    with start_run(create_workspace(tmp_path, ROW_COUNTS, job)) as run:
        run.advance_to(1)
        run.control.add_kill("bank-000", "* send Material phase 0")
        run.finish_and_verify()
    points = {event["point"] for event in run.control.find_events(event="kill")}
    assert points == {f"{timing} send Material phase 0" for timing in ("before", "after")}


@pytest.mark.timeout(900)
def test_orchestrator_commits_step_9001_while_the_helper_crashes(tmp_path):
    job = {
        "model": {
            "silo": [{"type": "linear", "out_features": 2}],
            "server": [{"type": "linear", "out_features": 1}],
        },
        "training": {"steps": 9010, "batch_size": 4, "optimizer": {"type": "sgd", "lr": 0.01}},
    }
    with start_run(create_workspace(tmp_path, (200,), job)) as run:
        for step in range(1000, 9001, 1000):
            run.advance_to(step)
        helper = run.nodes["helper"]
        helper.is_supervised = False
        run.control.add_kill("helper", "before store record step")
        run.control.set_step_limit(None)
        run.wait_until(lambda: helper.process.poll() is not None, "crash of the helper")
        run.wait_until_awaited("helper")

        # Only the orchestrator holds step 9,001, so nobody may see it or build on it.
        (decided,) = run.control.find_events(node="orchestrator", event="store")[-1]["records"]
        assert decided["step"] == 9001
        assert run.workspace.read_log("orchestrator")[-1]["step"] == 9000
        assert run.workspace.read_log("helper")[-1]["step"] == 9000
        assert not run.control.find_events(event="report", step=9001)
        assert not run.control.find_events(event="apply", step=9001)

        run.start_nodes("helper")
        run.finish_and_verify()
    steps = read_history(run.get_state_directory("helper")).get_steps()
    assert steps[9000].record_hash.hex() == decided["hash"]
