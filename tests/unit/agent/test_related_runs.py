"""Private runs whose results can be subtracted wait for the bank's operator."""

import pytest

from duotrain.agent.approver import Approver
from duotrain.agent.assessment import WarmStart
from duotrain.agent.statements import Amendment, Approval
from duotrain.agent.sweep import expand_sweep
from support.agent_harness import ALPHA
from support.agent_statements import (
    approve_runs,
    publish_approvals,
    publish_statement,
    submit_private_run,
    submit_run,
)
from support.cluster_harness import write_job

FIRST_MODEL, SECOND_MODEL = (WarmStart(digit * 64, "", "") for digit in "12")


def decide_run(files, store, approver, seed, dataset="january", warm_start=None):
    run_id = submit_private_run(files, store, approver, seed, warm_start, dataset=dataset)
    return run_id, approver._decide_by_policy(store.index.find_run(run_id))


@pytest.mark.parametrize(
    ("first", "second", "expected_text"),
    [
        (("january", FIRST_MODEL), ("february", FIRST_MODEL), "starts from the same model"),
        (("january", FIRST_MODEL), ("january", SECOND_MODEL), "has the dataset"),
        (("january", None), ("january", FIRST_MODEL), "has the dataset"),
        (("january", FIRST_MODEL), ("january", None), "has the dataset"),
        (("january", None), ("january", None), "has the dataset"),
        (("january", None), ("february", None), None),
        (("january", None), ("february", FIRST_MODEL), None),
        (("january", FIRST_MODEL), ("february", SECOND_MODEL), None),
    ],
)
def test_related_warm_start_waits_for_the_operator(files, store, first, second, expected_text):
    approver = Approver(files.load_settings(ALPHA), store)
    assert decide_run(files, store, approver, 1, *first)[1] == ""
    run_id, reason = decide_run(files, store, approver, 2, *second)
    assert expected_text in reason if expected_text else reason == ""
    approve_runs(approver, run_id)
    assert not any(map(approver.find_disclosure_conflict, store.index.list_runs()))


def test_run_with_another_seed_and_one_more_step_waits_for_the_operator(files, store):
    approver = Approver(files.load_settings(ALPHA), store)
    job = (
        "seed = {}\n"
        "data = {{ label = 'y', numeric = ['x'] }}\n"
        "model.server = [{{ type = 'linear', out_features = 1 }}]\n"
        "model.loss = {{ type = 'mse', target_std = 0.000125 }}\n"
        "training = {{ steps = {}, batch_size = 100, optimizer = {{ type = 'sgd', lr = 2e-8 }} }}"
    )
    for seed, step_count in (1, 1000), (2, 1001):
        text = job.format(seed, step_count)
        run_id = submit_private_run(files, store, approver, seed, job=text, dataset="january")
        reason = approver._decide_by_policy(store.index.find_run(run_id))
    assert "has the dataset" in reason


def test_runs_that_an_earlier_release_approved_on_one_dataset_stay_approved(files, store):
    approver = Approver(files.load_settings(ALPHA), store)
    for seed in 1, 2:
        run_id = submit_private_run(files, store, approver, seed, dataset="january")
        publish_approvals(files, store, run_id, run_id, [ALPHA], private_seed=seed)
    approve_runs(approver, publish_statement(files, store, Amendment(party=ALPHA, run_id=run_id)))
    assert decide_run(files, store, approver, 3, "february")[1] == ""
    run_id, reason = decide_run(files, store, approver, 4)
    assert "has the dataset" in reason
    assert not any(map(approver.find_disclosure_conflict, store.index.list_runs()))
    approve_runs(approver, run_id)
    assert not any(map(approver.find_disclosure_conflict, store.index.list_runs()))


@pytest.mark.parametrize("dataset", ["january", "february"])
def test_withheld_approval_conflicts_only_on_its_dataset(files, store, dataset):
    approver = Approver(files.load_settings(ALPHA), store)
    run_id, _ = decide_run(files, store, approver, 1)
    ids = {"run_id": "a" * 40, "proposal_id": "a" * 40}
    withheld = Approval(party=ALPHA, private_seed=2, dataset=dataset, warm_start="", **ids)
    publish_statement(files, store, withheld)
    conflict = approver.find_disclosure_conflict(store.index.find_run(run_id))
    assert ("has the dataset" in conflict) == (dataset == "january")


def test_run_that_is_related_to_two_unrelated_runs_stays_approved(files, store):
    approver = Approver(files.load_settings(ALPHA), store)
    for arguments in (1, "january"), (1, "february"), (2, "january", FIRST_MODEL):
        approve_runs(approver, decide_run(files, store, approver, *arguments)[0])
    assert not any(map(approver.find_disclosure_conflict, store.index.list_runs()))


def test_amendment_accepts_a_withheld_warm_start(files, store):
    approver = Approver(files.load_settings(ALPHA), store)
    run_id, _ = decide_run(files, store, approver, 1, warm_start=FIRST_MODEL)
    ids = {"run_id": "a" * 40, "proposal_id": "a" * 40}
    withheld = Approval(party=ALPHA, private_seed=2, warm_start=FIRST_MODEL.digest, time=1, **ids)
    publish_statement(files, store, withheld)
    assert "same model" in approver.find_disclosure_conflict(store.index.find_run(run_id))
    approve_runs(approver, publish_statement(files, store, Amendment(party=ALPHA, run_id=run_id)))
    assert approver.find_disclosure_conflict(store.index.find_run(run_id)) == ""


def test_warm_start_that_an_earlier_release_approved_is_related(files, store):
    approver, job = Approver(files.load_settings(ALPHA), store), "model.warm_start = '{}'"
    for seed in 1, 2:
        run_id = submit_run(files, store, job=job.format(FIRST_MODEL.digest), dataset="january")
        publish_approvals(files, store, run_id, run_id, [ALPHA], private_seed=seed)
    assert not any(map(approver.find_disclosure_conflict, store.index.list_runs()))
    assert "same model" in decide_run(files, store, approver, 3, "february", FIRST_MODEL)[1]


def test_lowered_limit_keeps_an_earlier_approval(files, store):
    run_id, _ = decide_run(files, store, Approver(files.load_settings(ALPHA), store), 1)
    files.write_policy(ALPHA, max_private_runs=0)
    approver = Approver(files.load_settings(ALPHA), store)
    assert approver.find_disclosure_conflict(store.index.find_run(run_id)) == ""
    assert "max_private_runs = 0" in decide_run(files, store, approver, 2, "february")[1]


def test_sweep_of_a_frozen_module_has_random_seeds(tmp_path):
    layer = {"type": "torch", "factory": "absent.module:create", "out_features": 8}
    model = {"silo": [layer], "freeze_silo": True, "warm_start": "1" * 64}
    write_job(path := tmp_path / "job.toml", {"model": model})
    jobs = expand_sweep(path, {"training.optimizer.lr": [0.01, 0.02]}, is_trial=False)
    assert len({parameters["seed"] for _, parameters in jobs}) == 2
