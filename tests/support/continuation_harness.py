"""Jobs for a run that stops after STOP_STEP, and for the run that continues it."""

from dataclasses import replace

from support.cluster_harness import write_job

STEP_COUNT, STOP_STEP = 14, 6
SCHEDULE = {"type": "cosine", "warmup_steps": 9}
ADAM = {"type": "adam", "lr": 0.01}
CHANNELS = {"channel": {"values": ["pos", "web"]}}
MORE_CHANNELS = {"channel": {"values": ["atm", "pos", "web"]}}
JOBS = {
    "sgd": {
        "data": {"validation_fraction": 0.1},
        "model": {"silo": [{"type": "linear", "out_features": 8}, {"type": "dropout", "p": 0.2}]},
        "training": {"steps": STEP_COUNT, "batch_size": 64, "schedule": SCHEDULE},
    },
    "adam": {
        "data": {"categorical": {"channel": {"values": ["pos", "web"], "embedding_dim": 2}}},
        "training": {"steps": STEP_COUNT, "optimizer": ADAM, "max_grad_norm": 0.5},
    },
    "private": {
        "data": {"categorical": CHANNELS, "bins": 2},
        "model": {"silo": []},
        "training": {"steps": STEP_COUNT, "optimizer": ADAM, "schedule": SCHEDULE},
    },
    "adopt": {
        "training": {"steps": STEP_COUNT, "optimizer": {"type": "adopt", "root_interval": 2}}
    },
    "frozen": {"model": {"freeze_silo": True}, "training": {"steps": STEP_COUNT}},
    "no-momentum": {"training": {"steps": STEP_COUNT, "optimizer": {"type": "sgd", "lr": 0.1}}},
    "no-server-layers": {
        "model": {"silo": [{"type": "linear", "out_features": 1}], "server": []},
        "training": {"steps": STEP_COUNT, "optimizer": {"type": "adamw"}},
    },
    "plaintext": {"mode": "plaintext", "training": {"steps": STEP_COUNT}},
}


def merge_jobs(job, changes):
    tables = {
        key: job.get(key, {}) | value for key, value in changes.items() if isinstance(value, dict)
    }
    return job | changes | tables


def create_next_workspace(workspace, job, output_directory, changes=None, step_offset=STOP_STEP):
    """Return a workspace with the same data, whose job continues from `output_directory`."""
    continued = {
        "model": {"warm_start": str(output_directory / "continuation.safetensors")},
        "training": {"step_offset": step_offset, "steps": job["training"]["steps"] - step_offset},
    }
    directory = workspace.job_path.parent / "next"
    write_job(directory / "job.toml", merge_jobs(merge_jobs(job, continued), changes or {}))
    return replace(workspace, job_path=directory / "job.toml", run_directory=directory / "run")


def create_evaluation_workspace(workspace, job, fraction=1):
    """Return a workspace with the same data, whose job evaluates the model in its run directory."""
    changes = {
        "data": {"validation_fraction": fraction},
        "model": {"warm_start": str(workspace.run_directory / "model.safetensors")},
        "training": {"steps": 0},
    }
    directory = workspace.job_path.parent / "evaluation"
    write_job(directory / "job.toml", merge_jobs(job, changes))
    return replace(workspace, job_path=directory / "job.toml", run_directory=directory / "run")


def create_best_job(job, lr=0.05):
    """Return a job whose validation loss is lowest before its last step, by its small batches."""
    changes = {
        "data": {"validation_fraction": 0.3},
        "training": {"steps": 30, "batch_size": 4, "checkpoint_interval": 12},
        "validation": {"interval": 4, "release_best": "loss"},
    }
    optimizer = {"type": "adam", "lr": lr}
    return merge_jobs(merge_jobs(job, changes), {"training": {"optimizer": optimizer}})
