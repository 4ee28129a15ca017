"""Compares a submitted job with a party's policy, in a child process.

A job is untrusted, and planning it takes memory and may import a listed module. The child reads
an `AssessmentRequest` from standard input and writes an `Assessment`, both as JSON.
"""

import asyncio
import contextlib
import hashlib
import os
import re
import sys
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from duotrain.agent.disclosure import EVALUATION_SEED
from duotrain.agent.parameters import check_parameters
from duotrain.agent.policy import Policy
from duotrain.agent.run_files import RUNS_DIRECTORY_NAME
from duotrain.agent.runner import PYTHON_COMMAND
from duotrain.agent.slots import SILO
from duotrain.agent.statements import DIGEST_PATTERN
from duotrain.errors import ConfigError, DuotrainError

if TYPE_CHECKING:
    from duotrain.config.job import Job

TIMEOUT_SECONDS = 300.0


class AssessmentRequest(msgspec.Struct, frozen=True):
    job: str
    dataset: str
    silos: tuple[str, ...]
    is_bank: bool
    is_verification: bool
    policy: Policy
    state_directory: str
    parameters: dict[str, str] = {}
    run_id: str = ""


class WarmStart(msgspec.Struct, frozen=True):
    """A model file with the digest that a job names, and the SHA-256 that its content then had."""

    digest: str
    path: str
    file_hash: str


class Assessment(msgspec.Struct, frozen=True):
    """What a party's policy and disk say about a job.

    Attributes:
        refusal: Why the policy excludes the job. Other parties read it, so it names no local path.
        blocker: What the operator must provide before the job can be approved or started.
        private_seed: The seed or EVALUATION_SEED, if the job is private and the party is a bank.
        warm_start: At a bank, the model that the job names.
        cache_name: Equal for runs whose silos can share their scanned and prepared rows.
        allows_fetch: Whether `refusal` applies only to training, and not to a released model.
    """

    refusal: str = ""
    blocker: str = ""
    private_seed: int | None = None
    warm_start: WarmStart | None = None
    cache_name: str = ""
    allows_fetch: bool = False


async def request_assessment(request: AssessmentRequest) -> Assessment | None:
    """Return None if the child process failed or exceeded TIMEOUT_SECONDS."""
    process = await asyncio.create_subprocess_exec(
        *PYTHON_COMMAND, __name__, stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE
    )
    try:
        async with asyncio.timeout(TIMEOUT_SECONDS):
            output, _ = await process.communicate(msgspec.json.encode(request))
        return msgspec.json.decode(output, type=Assessment)
    except (TimeoutError, msgspec.DecodeError):
        return None
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()


def assess_job(request: AssessmentRequest) -> Assessment:
    from duotrain.config.job_file import parse_job
    from duotrain.protocol import release_policy
    from duotrain.training.model import SplitModel

    policy = request.policy
    try:
        job = parse_job(request.job)
        check_parameters(request.job, request.parameters)
        _check_limits(job, policy)
        if request.is_verification and job.training.trial:
            raise ConfigError("a trial run has no model to verify; verify another run")
        if request.is_bank:
            _check_dataset(job, request)
        model = SplitModel(job)
        if not request.is_bank:
            return Assessment()
        release_policy.check_plaintext(job, policy.allow_plaintext)
        refusal = release_policy.find_minimums_refusal(
            model, policy.allow_gradient_sharing, policy.allow_intermediate_validation
        )
    except DuotrainError as error:
        return Assessment(refusal=_name_policy_keys(str(error)))
    digest, blocker = job.model.warm_start, ""
    warm_start = _find_model(job, digest, request) if digest else None
    if digest and not warm_start:
        blocker = f"no run has the model {digest}; add its file to models in the policy"
        if job.training.is_continuation:
            blocker = (
                f"no run has the continuation file of model {digest}; add another bank's "
                "continuation.safetensors to models in the policy, because an export has no "
                "optimizer state"
            )
    is_private = not release_policy.requires_consent(model) and not request.is_verification
    inputs = policy.datasets[request.dataset], request.silos, job.data, job.model.loss, digest
    cache_key = msgspec.json.encode([inputs, job.get_output_width()], order="sorted")
    cache_name = hashlib.sha256(cache_key).hexdigest()[:16]
    seed = EVALUATION_SEED if job.training.is_evaluation else job.seed
    return Assessment(
        _name_policy_keys(refusal or ""),
        blocker,
        seed if is_private else None,
        warm_start,
        cache_name,
        allows_fetch=True,
    )


def check_warm_start(job: "Job") -> None:
    if job.model.warm_start and not re.match(DIGEST_PATTERN, job.model.warm_start):
        raise ConfigError(
            "model.warm_start is a path, which a submission must not name; "
            "give the model_digest from `duotrain runs --json`"
        )


def _check_limits(job: "Job", policy: Policy) -> None:
    """Call before any use of the job that could import a module or open a file."""
    from duotrain.nn.pytorch.module_fingerprint import list_factories

    check_warm_start(job)
    for factory in list_factories(job):
        if factory not in policy.modules:
            raise ConfigError(f"the job imports {factory}, which is not in the policy's modules")
    for key, limit in ("steps", policy.max_steps), ("batch_size", policy.max_batch_size):
        if limit is not None and (value := getattr(job.training, key)) > limit:
            raise ConfigError(f"training.{key} is {value}, and the policy's max_{key} is {limit}")


def _check_dataset(job: "Job", request: AssessmentRequest) -> None:
    if (dataset := request.policy.datasets.get(request.dataset)) is None:
        raise ConfigError(f"the dataset {request.dataset!r} is unknown; the policy must list it")
    if request.is_verification and not request.policy.allow_gradient_sharing:
        raise ConfigError(
            "a verification run shows every weight and summed gradient to the other banks; "
            "pass --allow-gradient-sharing if this bank accepts it"
        )
    for name in *job.data.column_names, job.data.split_key, job.validation.incumbent_score:
        if name and dataset.columns is not None and name not in dataset.columns:
            raise ConfigError(
                f"the job reads the column {name!r}, which is not in the policy's columns for "
                f"the dataset {request.dataset!r}"
            )


def _name_policy_keys(message: str) -> str:
    """Replace a node's option in a remedy with the policy's key."""
    return re.sub(
        r"pass --(allow-[a-z-]+)",
        lambda match: f"set {match[1].replace('-', '_')} = true in the policy",
        message,
    )


def _find_model(job: "Job", digest: str, request: AssessmentRequest) -> WarmStart | None:
    """Prefer the run's own copy, and then any file that is not the output of an evaluation.

    Two runs with one digest have differently sealed continuation files, and all banks need the
    same. So until the run has begun, a continuation file in the policy precedes every other.
    """
    from duotrain.commit.silo_head import read_current_slot
    from duotrain.model_file import (
        CONTINUATION_FILE_NAME,
        MODEL_FILE_NAME,
        compute_model_digest,
        read_model,
        read_result,
        read_training_state,
    )

    runs_directory = Path(request.state_directory, RUNS_DIRECTORY_NAME)
    needs_state = job.training.is_continuation
    paths = [
        directory / (CONTINUATION_FILE_NAME if needs_state else MODEL_FILE_NAME)
        for directory in sorted(runs_directory.glob(f"*/{SILO}"))
        if read_result(directory).get("model_digest") == digest
    ]
    paths += [*sorted(runs_directory.glob(f"*/{digest}")), *map(Path, request.policy.models)]
    own_path, evaluation_output = runs_directory / request.run_id / digest, None
    paths.insert(0, own_path)
    with contextlib.suppress(DuotrainError):
        if needs_state and not read_current_slot(own_path.parent / SILO):
            paths[:0] = map(Path, request.policy.models)
    for path in paths:
        with contextlib.suppress(DuotrainError, OSError):
            # The hash comes first, so a file that is replaced meanwhile fails the later copy.
            warm_start = WarmStart(digest, str(path), hashlib.sha256(path.read_bytes()).hexdigest())
            model = read_model(path)
            has_digest = compute_model_digest(model.tensors) == digest
            if has_digest and (not needs_state or read_training_state(path)):
                if path == own_path or not model.job.training.is_evaluation:
                    return warm_start
                evaluation_output = evaluation_output or warm_start
    return evaluation_output


def _answer_request() -> None:
    request = msgspec.json.decode(sys.stdin.buffer.read(), type=AssessmentRequest)
    with os.fdopen(os.dup(1), "wb") as output:
        os.dup2(2, 1)  # A listed module may print.
        output.write(msgspec.json.encode(assess_job(request)))


if __name__ == "__main__":
    with contextlib.suppress(BrokenPipeError):  # The agent was killed.
        _answer_request()
