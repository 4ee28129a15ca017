"""Loads a job file, and hashes the content on which all parties must agree."""

import hashlib
from pathlib import Path

import msgspec

from duotrain.config.job import Job, PrecisionSpec
from duotrain.config.job_parser import decode_job_text, read_job_text
from duotrain.config.run_rules import RunRules


def parse_job(text: str, source: str = "job") -> Job:
    """Return the job that the TOML `text` describes. Error messages begin with `source`."""
    return decode_job_text(text, Job, source)


def load_job(path: Path | str) -> Job:
    """Read and validate a job file. `model.warm_start` becomes an absolute path."""
    path = Path(path)
    job = parse_job(read_job_text(path), str(path))
    if job.model.warm_start is None:
        return job
    return _replace_warm_start(job, str(path.absolute().parent / job.model.warm_start))


def get_job_hash(job: Job) -> bytes:
    """Return the SHA-256 of the job's content.

    Comments, key order and explicit defaults do not change it. Of `model.warm_start` it covers
    only whether it is set: that file holds trained weights, so the servers never have it.
    """
    job = job.remove_local_keys()
    interval = job.get_checkpoint_interval()
    job = msgspec.structs.replace(
        job, training=msgspec.structs.replace(job.training, checkpoint_interval=interval)
    )
    # Stored words are read at these scales, so a release with other defaults must not accept them.
    scales = PrecisionSpec(
        weight_limit=job.get_weight_limit(), gradient_scale=job.get_gradient_scale()
    )
    job = msgspec.structs.replace(job, precision=scales).replace_rules(RunRules())
    content = msgspec.json.encode([job, job.get_headroom_bits()], order="sorted")
    return hashlib.sha256(b"duotrain job 2\n" + content).digest()


def _replace_warm_start(job: Job, warm_start: str) -> Job:
    model = msgspec.structs.replace(job.model, warm_start=warm_start)
    return msgspec.structs.replace(job, model=model)
