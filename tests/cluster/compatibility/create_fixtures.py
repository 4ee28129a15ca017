"""Writes the fixtures of one release: run directories, job hashes and reference digests.

Run it with the interpreter and the tests of a checkout of that release:

    export PYTHONPATH=RELEASE/tests:RELEASE/tests/support:$PWD/../..
    RELEASE/.venv/bin/python create_fixtures.py DIRECTORY [RUN...]

With names from RUNS, it adds only those runs. Never regenerate the fixtures of an earlier release
with newer code. The archives contain the keys of the parties, which protect only generated rows.
"""

import csv
import json
import os
import shutil
import signal
import sys
import tarfile
import tempfile
import tomllib
import uuid
from importlib.util import find_spec
from pathlib import Path
from unittest import mock

import pyarrow as pa
from cluster_harness import (
    Workspace,
    create_table,
    create_workspace,
    run_cli,
    wait_until,
    write_job,
)
from data_fixtures import load_rows

from duotrain import api
from duotrain.commit.history import read_history
from duotrain.config.job_file import get_job_hash, load_job

RELU = {"type": "relu"}
ADAM = {"type": "adam", "lr": 0.01}
CATEGORICAL = {
    "merchant": {"buckets": 16, "embedding_dim": 2},
    "channel": {"values": ["pos", "web"]},
}
NONCANONICAL = {"card": {"buckets": 64, "embedding_dim": 2}, "fee": {"values": ["1.5", "2.25"]}}
"""The columns of `create_run_table` whose cells differ from their canonical texts."""
ROW_COUNTS = (120, 50, 30)
DEFERRAL_ROW_COUNTS = (330, 28, 24, 18)
"""The first bank supplies over 80% of a batch from which the last bank is deferred."""


def create_linear(out_features, **keys):
    return {"type": "linear", "out_features": out_features, **keys}


def create_module_job(factory):
    layer = {"type": "torch", "factory": f"stored_modules:{factory}", "out_features": 8}
    return {"data": {"validation_fraction": 0.2}, "model": {"silo": [layer]}}


RUNS = {
    "sgd": (
        10,
        {"data": {"validation_fraction": 0.2}, "training": {"checkpoint_interval": 8}},
    ),
    "server_only": (10, {"model": {"silo": []}, "training": {"optimizer": ADAM}}),
    "categorical": (20, {"data": {"categorical": CATEGORICAL}}),
    "adam_deferred": (
        40,
        {
            "training": {
                "batch_size": 64,
                "steps": 130,
                "optimizer": ADAM,
                "straggler_policy": "defer",
            }
        },
    ),
    "server_only_interrupted": (
        10,
        {
            "data": {"validation_fraction": 0.2},
            "model": {"silo": []},
            "training": {"steps": 60, "optimizer": ADAM},
        },
    ),
    # A new run of the first job has another plan and state layout. The second is refused.
    "coarse_adam": (10, {"training": {"optimizer": ADAM}, "precision": {"gradient_scale": 64}}),
    "large_gradient_scale": (10, {"precision": {"gradient_scale": 1024}}),
    "noncanonical": (10, {"data": {"categorical": NONCANONICAL}}),
    "numeric_period": (10, {"data": {"numeric": ["month"], "log1p": []}}),
    "cell_forms": (
        10,
        {"data": {"categorical": {name: {"buckets": 16} for name in ("form", "device", "month")}}},
    ),
    "noncanonical_warm_start": (
        10,
        {"data": {"categorical": NONCANONICAL}, "model": {"warm_start": "format-1.safetensors"}},
    ),
    "server_only_finished": (20, {"data": {"validation_fraction": 0.2}, "model": {"silo": []}}),
    "intermediate_validations": (
        10,
        {
            "data": {"validation_fraction": 0.3},
            "training": {"export_interval": 8},
            "validation": {"interval": 4},
        },
    ),
    "holdout_warm_start": (
        10,
        {"data": {"validation_fraction": 0.2}, "model": {"warm_start": "format-3.safetensors"}},
    ),
    "warm_start": (
        10,
        {"data": {"validation_fraction": 0.2}, "model": {"warm_start": "start.safetensors"}},
    ),
    "module": (10, create_module_job("GatedLinear")),
    "module_with_hook": (10, create_module_job("ClippedLinear")),
    "rewound": (10, {}),
    "server_only_rewound": (10, {"model": {"silo": []}}),
    "narrow_sums": (10, {"data": {"categorical": CATEGORICAL}}),
    "standbys_interrupted": (8, {"training": {"steps": 120, "checkpoint_interval": 6}}),
    # An emptied server copied old records in the background only if it lacked 64 validations.
    "backfill_interrupted": (
        76,
        {
            "data": {
                "label": "f2",
                "numeric": ["f0", "f1"],
                "log1p": [],
                "validation_fraction": 0.2,
            },
            "model": {"loss": {"type": "mse"}},
            "training": {"steps": 110, "checkpoint_interval": 68},
            "validation": {"interval": 1},
        },
    ),
}
"""The stop step and the overrides of SMALL_JOB for each stored run."""
WARM_START_ARCHIVES = {
    "format-1.safetensors": "2c5c32f/noncanonical.tar.xz",
    "format-3.safetensors": "d26514a/sgd.tar.xz",
    "start.safetensors": "0c1e8b0/sgd.tar.xz",
}

REFERENCE_JOBS = {
    "sgd_momentum": {},
    "sgd_nesterov_clipping": {
        "training": {
            "optimizer": {
                "type": "sgd",
                "lr": 0.1,
                "momentum": 0.8,
                "nesterov": True,
                "weight_decay": 0.01,
            },
            "max_grad_norm": 0.2,
        }
    },
    "adam_cosine_validation": {
        "data": {"validation_fraction": 0.25},
        "training": {"optimizer": ADAM, "schedule": {"type": "cosine", "warmup_steps": 3}},
        "validation": {"interval": 5, "false_positive_rate": 0.1},
    },
    "adamw_clipping_embeddings": {
        "data": {"categorical": CATEGORICAL},
        "training": {
            "optimizer": {"type": "adamw", "lr": 0.01, "betas": [0.8, 0.99]},
            "max_grad_norm": 0.5,
            "schedule": {"type": "linear", "end_factor": 0.1},
        },
    },
    "deep_server": {
        "model": {
            "server": [
                *(create_linear(6), RELU, create_linear(5, bias=False), RELU),
                *(create_linear(4), RELU, create_linear(1)),
            ],
            "loss": {"type": "bce", "pos_weight": 4},
        }
    },
    "no_silo_layers": {
        "data": {"categorical": {"channel": CATEGORICAL["channel"], "merchant": {"buckets": 4}}},
        "model": {"silo": []},
        "training": {"optimizer": ADAM},
    },
    "no_server_layers": {
        "model": {"silo": [create_linear(8), RELU, create_linear(1)], "server": []},
        "training": {"optimizer": {"type": "sgd", "lr": 0.1}},
    },
    "focal_dropout_layer_norm": {
        "seed": 11,
        "model": {
            "silo": [create_linear(8), {"type": "layer_norm"}, RELU, {"type": "dropout", "p": 0.2}],
            "loss": {"type": "focal"},
        },
    },
    "cross_entropy_weights": {
        "data": {"label": "risk_class", "validation_fraction": 0.2},
        "model": {
            "server": [create_linear(3)],
            "loss": {"type": "cross_entropy", "weight": [1, 2, 4]},
        },
    },
    "mse_unstandardized": {
        "data": {"label": "f2", "numeric": ["amount", "f0", "f1"], "standardize": False},
        "model": {"loss": {"type": "mse"}},
        "training": {"optimizer": {"type": "sgd", "lr": 0.01}},
    },
    "early_stopping": {
        "data": {"validation_fraction": 0.2},
        "validation": {"interval": 2, "early_stopping": {"patience": 2, "min_delta": 0.1}},
    },
    "plaintext_explicit_settings": {
        "mode": "plaintext",
        "training": {
            "straggler_policy": "defer",
            "max_deferred_steps": 10,
            "min_contributing_silos": 2,
            "checkpoint_interval": 4,
            "export_interval": 10,
        },
        "precision": {"weight_limit": 8, "gradient_scale": 2},
    },
}
HASH_ONLY_JOBS = {
    "warm_start": {"model": {"warm_start": "model.safetensors"}},
    "torch": {"model": {"silo": [{"type": "torch", "factory": "a.b:create", "out_features": 8}]}},
}
MINIMAL_JOB = """
data = { label = "y", numeric = ["x"] }
model = { server = [{ type = "linear", out_features = 1 }] }
training = { batch_size = 8, steps = 1 }
"""


def write_archive(directory, archive_path):
    def remove_owner(member):
        return member.replace(uid=0, gid=0, uname="", gname="", deep=False)

    with tarfile.open(archive_path, "w:xz") as archive:
        for path in sorted(directory.iterdir()):
            archive.add(path, path.name, filter=remove_owner)


def run_with_deferral(workspace, stop_step):
    """Pause the last bank from one of the first steps until `stop_step` has committed."""
    with workspace.start_cluster(stop_step=stop_step) as cluster:
        cluster.wait_until_step(1)
        cluster.signal_party("bank-003", signal.SIGSTOP)
        wait_until(lambda: len(workspace.read_log()) == stop_step, "commit of stop_step")
        cluster.signal_party("bank-003", signal.SIGCONT)
        return cluster.wait_for_result()


def interrupt_after_takeover(workspace, stop_step):
    """Kill both active coordinators, and stop the run once their standbys commit steps.

    The first replicas return as the standbys, so every directory has a term and a chain.
    """
    names = "orchestrator", "helper"

    def wait_for_step(step, suffix):
        for name in names:
            directory = workspace.run_directory / f"{name}{suffix}"
            wait_until(lambda d=directory: any(d.glob("payloads/*")), "first payload")
            wait_until(lambda d=directory: len(workspace.read_log(d.name)) >= step, f"step {step}")

    with workspace.start_cluster(has_standbys=True) as cluster:
        wait_for_step(stop_step, ".1")
        with cluster.launcher.suspend_restarts(*names):
            for name in names:
                cluster.signal_party(name, signal.SIGKILL, index=0)
            wait_for_step(takeover_step := len(workspace.read_log()) + 3, ".1")
            cluster.signal_party("bank-000", signal.SIGSTOP)
        wait_for_step(takeover_step, "")
        cluster.launcher.request_stop()
        cluster.signal_party("bank-000", signal.SIGCONT)


def interrupt_backfill(workspace, stop_step, hook_directory):
    """Empty the helper, and stop once it has confirmed `stop_step` without the old records."""
    workspace.run_cluster(stop_step=stop_step - 4)
    shutil.rmtree(workspace.run_directory / "helper")
    hook_directory.mkdir()
    (hook_directory / "sitecustomize.py").write_text(
        "import asyncio\n"
        "from duotrain.commit.replication.backfill import Backfill\n"
        "Backfill._copy_batch = lambda *_: asyncio.Event().wait()\n"
    )
    with mock.patch.dict(os.environ, PYTHONPATH=str(hook_directory)), workspace.start_cluster():
        wait_until(lambda: len(workspace.read_log()) >= stop_step, "commit of stop_step")


def create_run_table(row_count):
    table = create_table(row_count)
    merchants, labels = table["merchant"].to_pylist(), table["is_fraud"].to_pylist()
    cards = [str(uuid.uuid5(uuid.NAMESPACE_OID, merchant)).upper() for merchant in merchants]
    fees = ["1.50" if label else "2.25" for label in labels]
    # Category version 3 reads each of these cells in another way.
    forms = ["9:30", "0 days 00:01:00", "2024-01-10 24:00:00", "\ufeffweb", "BR\0", "10:30:00,0"]
    indexes = [index % len(forms) for index in range(row_count)]
    period = {"ARROW:extension:name": "pandas.period", "ARROW:extension:metadata": '{"freq": "M"}'}
    table = table.append_column("form", [[forms[index] for index in indexes]])
    table = table.append_column("device", [[(index + 1) * 1e18 / 7 for index in indexes]])
    table = table.append_column(pa.field("month", pa.int64(), metadata=period), [indexes])
    return table.append_column("card", [cards]).append_column("fee", [fees])


def copy_stored_model(path):
    with tarfile.open(Path(__file__).parent / WARM_START_ARCHIVES[path.name]) as archive:
        path.write_bytes(archive.extractfile("run/model.safetensors").read())


def copy_without_logs(source, destination):
    """The nodes' text logs contain absolute paths."""
    return shutil.copytree(source, destination, ignore=shutil.ignore_patterns("node.log"))


def approve_rollback(workspace, backup_directory):
    """Release steps 3 and 6, restore both servers to step 3, and approve the rewind."""
    run_directory = workspace.run_directory
    workspace.run_cluster(stop_step=3)
    shutil.copytree(run_directory, backup_directory)
    workspace.run_cluster(stop_step=6)
    for name in ("orchestrator", "helper"):
        shutil.rmtree(run_directory / name)
        shutil.copytree(backup_directory / name, run_directory / name)
    head_hash = read_history(run_directory / "helper").entries[-1].record_hash.hex()
    assert head_hash in run_cli("local", *workspace.get_arguments()).stderr
    run_cli("rewind", "--run-dir", run_directory, "--to", head_hash).check_returncode()


def describe_release(workspace, result, scores_path):
    data_path = workspace.data_directory / "bank-002.parquet"
    factories = [
        x.factory for x in load_job(workspace.job_path).model.silo if hasattr(x, "factory")
    ]
    options = {"factories": factories} if factories else {}
    api.predict_file(workspace.run_directory, data_path, scores_path, **options)
    with scores_path.open() as scores_file:
        header, *rows = csv.reader(scores_file)
    scores = {"header": header, "rows": [list(map(float, row)) for row in rows]}
    return {"stop_digest": result["model_digest"], "scores": scores}


def create_run_fixture(directory, output_directory, name):
    stop_step, job = RUNS[name]
    is_deferred = name == "adam_deferred"
    row_counts = DEFERRAL_ROW_COUNTS if is_deferred else ROW_COUNTS
    table = create_run_table(sum(row_counts))
    workspace = create_workspace(directory / "fixture", row_counts, job, table)
    run_directory, expected = workspace.run_directory, {}
    if warm_start := job.get("model", {}).get("warm_start"):
        copy_stored_model(workspace.job_path.with_name(warm_start))
    if name.endswith("rewound"):
        approve_rollback(workspace, directory / "backup")
        approved = copy_without_logs(run_directory.parent, directory / "approved")
        write_archive(approved, output_directory / f"{name}_pending_approval.tar.xz")
    options = {"has_separate_hosts": True} if name == "narrow_sums" else {}
    if name == "standbys_interrupted":
        interrupt_after_takeover(workspace, stop_step)
    elif name == "backfill_interrupted":
        interrupt_backfill(workspace, stop_step, directory / "hook")
    elif name.endswith("_interrupted"):  # The nodes get SIGTERM, and no model is released.
        with workspace.start_cluster():
            wait_until(lambda: any(run_directory.glob("orchestrator/payloads/*")), "first payload")
            wait_until(lambda: len(workspace.read_log()) >= stop_step, "commit of stop_step")
    else:
        if is_deferred:
            result = run_with_deferral(workspace, stop_step)
        else:
            result = workspace.run_cluster(stop_step=stop_step, **options)
        expected = describe_release(workspace, result, directory / "scores.csv")
    last_record = read_history(run_directory / "orchestrator").get_steps()[-1].record
    if is_deferred and not any(last_record.debts):
        sys.exit("the pause came after the last step; run the script again")
    expected |= {
        "stop_step": last_record.step,
        "debts": list(last_record.debts),
        "log": workspace.read_log(),
    }
    if name != "backfill_interrupted" and run_cli("evidence", "--help").returncode == 0:
        evidence_path = run_directory.with_name("evidence.json")
        run_cli("evidence", "--run-dir", run_directory, "-o", evidence_path).check_returncode()
    stored = copy_without_logs(run_directory.parent, directory / "stored")
    result = workspace.run_cluster()
    if is_deferred:
        shutil.copytree(
            run_directory / "orchestrator",
            stored / "finished-orchestrator",
            ignore=shutil.ignore_patterns("node.log", "worker-*"),
        )
    write_archive(stored, output_directory / f"{name}.tar.xz")
    return expected | {"final_digest": result["model_digest"]}


def create_continued_fixture(directory, output_directory):
    """Finish a run that 2c5c32f began. archives.py imports modules that earlier releases lack."""
    shutil.unpack_archive(Path(__file__).parent / "2c5c32f/server_only.tar.xz", directory)
    for path in (directory / "run" / "identities").iterdir():
        run_cli("keygen", path.name, "--identity", path, "--rotate").check_returncode()
    Workspace(directory / "job.toml", directory / "data", directory / "run").run_cluster()
    for path in list(directory.rglob("node.log")):
        path.unlink()
    write_archive(directory, output_directory / "continued.tar.xz")


def create_job_fixtures(directory, output_directory):
    table = create_table(sum(ROW_COUNTS))
    risk_classes = [(value > -0.3) + (value > 1) for value in table["f0"].to_pylist()]
    table = table.append_column("risk_class", pa.array(risk_classes))
    workspace = create_workspace(directory, ROW_COUNTS, table=table)
    write_archive(workspace.data_directory, output_directory / "reference_data.tar.xz")

    def describe_job(path):
        job_hash = get_job_hash(load_job(path)).hex()
        return {"job": tomllib.loads(path.read_text()), "job_hash": job_hash}

    jobs = {}
    for name, overrides in (REFERENCE_JOBS | HASH_ONLY_JOBS).items():
        write_job(workspace.job_path, overrides)
        jobs[name] = describe_job(workspace.job_path)
        if name in REFERENCE_JOBS:
            jobs[name]["result"] = workspace.run_reference()
    workspace.job_path.write_text(MINIMAL_JOB)
    jobs["minimal"] = describe_job(workspace.job_path)
    api.generate_data(directory / "benchmark", 3, 1000)
    jobs["benchmark"] = describe_job(directory / "benchmark" / "job.toml")
    return jobs


def write_json(path, entries):
    lines = (f"{json.dumps(name)}: {json.dumps(entry)}" for name, entry in entries.items())
    path.write_text("{\n" + ",\n".join(lines) + "\n}\n")


def create_cache_fixture(directory, output_directory):
    workspace = create_workspace(directory, ROW_COUNTS[:1], {"data": {"categorical": CATEGORICAL}})
    package = "duotrain.data" + ("" if find_spec("duotrain.data.builder") else ".preparation")
    with mock.patch(f"{package}.builder.SMALL_TABLE_VALUE_COUNT", 0):
        _, rows = load_rows(load_job(workspace.job_path), directory / "data" / "bank-000.parquet")
    columns = {name: getattr(rows, name).tolist() for name in ("numeric", "categories", "labels")}
    write_json(directory / "rows.json", columns)
    write_archive(directory, output_directory / "row_cache.tar.xz")


def create_fixtures(output_directory, run_names):
    output_directory.mkdir(parents=True, exist_ok=True)
    runs_path = output_directory / "runs.json"
    runs = json.loads(runs_path.read_text()) if run_names and runs_path.exists() else {}
    with tempfile.TemporaryDirectory() as directory:
        if not run_names:
            jobs = create_job_fixtures(Path(directory, "jobs"), output_directory)
            write_json(output_directory / "jobs.json", jobs)
            create_cache_fixture(Path(directory, "cache"), output_directory)
            create_continued_fixture(Path(directory, "continued"), output_directory)
        for name in run_names or RUNS:
            runs[name] = create_run_fixture(Path(directory, name), output_directory, name)
        write_json(runs_path, runs)


if __name__ == "__main__":
    create_fixtures(Path(sys.argv[1]), sys.argv[2:])
