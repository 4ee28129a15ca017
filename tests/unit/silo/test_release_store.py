"""The copies of the models that a rewind has abandoned, and the job of a remembered release."""

import dataclasses
import errno
import shutil
from unittest import mock

import msgspec
import pytest

from duotrain.model_file import (
    MODEL_FILE_NAME,
    RESULT_FILE_NAME,
    Model,
    read_model,
    save_model,
    write_outputs,
)
from duotrain.silo.state_files.release_store import ReleaseStore
from support.follower_harness import JOB, FakeChain


@pytest.fixture
def directory(tmp_path):
    chain = FakeChain(tmp_path, "step", "export")
    with chain.open_follower() as follower:
        chain.apply_records(follower, [0, 1, 2])
    return chain.state_directory


def create_model(directory, step, weight):
    model = read_model(directory / MODEL_FILE_NAME)
    tensors = {name: 0 * tensor + weight for name, tensor in model.tensors.items()}
    return dataclasses.replace(model, step=step, tensors=tensors)


def export_model(directory, step, weight, failure_count=0):
    """Return the model file. The first failure_count tries fail before they store release.v1."""
    model = create_model(directory, step, weight)

    def replace_outputs():
        with ReleaseStore(directory).replace_outputs(bytes([step, weight]), model):
            write_outputs(directory, Model(model.job, model.tensors, model.statistics, step), {})

    error = OSError(errno.ENOSPC, "injected failure")
    with mock.patch.object(ReleaseStore, "_store_fields", side_effect=error):
        for _ in range(failure_count):
            with pytest.raises(OSError, match="injected failure"):
                replace_outputs()
    replace_outputs()
    return (directory / MODEL_FILE_NAME).read_bytes()


def read_copies(directory):
    return {path.stem: path.read_bytes() for path in directory.glob("model-before-rewind-*")}


@pytest.mark.parametrize("failure_count", [0, 2])
def test_each_abandoned_model_has_one_copy(directory, failure_count):
    models = [export_model(directory, 5, weight, failure_count) for weight in (1, 2, 3)]
    export_model(directory, 4, 4, failure_count)
    assert read_copies(directory) == {
        "model-before-rewind-5": models[0],
        "model-before-rewind-5-2": models[1],
        "model-before-rewind-5-3": models[2],
    }


def test_retried_export_without_a_rewind_leaves_no_copy(directory):
    export_model(directory, 5, 1, failure_count=2)
    assert read_copies(directory) == {}


@pytest.mark.parametrize("next_weight", [1, 2])
def test_model_without_a_release_file_is_kept_if_it_differs(directory, next_weight):
    model = export_model(directory, 5, 1)
    (directory / "release.v1").unlink()  # Release 0.1.0 wrote none.
    export_model(directory, 5, next_weight)
    assert read_copies(directory) == ({} if next_weight == 1 else {"model-before-rewind-5": model})


def test_interrupted_rewrite_of_the_same_model_leaves_no_copy(directory):
    export_model(directory, 5, 1)
    (directory / "release.v1").unlink()
    model = create_model(directory, 5, 1)
    with pytest.raises(SystemExit), ReleaseStore(directory).replace_outputs(bytes([5, 1]), model):
        raise SystemExit
    export_model(directory, 5, 1)
    assert read_copies(directory) == {}


def test_rewrite_of_a_warm_started_model_leaves_no_copy(directory):
    model = read_model(directory / MODEL_FILE_NAME)
    spec = msgspec.structs.replace(model.job.model, warm_start="start.safetensors")
    model = dataclasses.replace(model, job=msgspec.structs.replace(model.job, model=spec))
    with ReleaseStore(directory).replace_outputs(b"another record", model):
        save_model(directory / MODEL_FILE_NAME, model)
    assert read_copies(directory) == {}


@pytest.mark.parametrize("is_same_job", [False, True])
@pytest.mark.parametrize("has_release_file", [False, True])
def test_release_counts_only_for_its_own_job(directory, has_release_file, is_same_job):
    (directory / "head.v1").unlink()  # A restore in place replaces only this file.
    if not has_release_file:
        (directory / "release.v1").unlink()
    job = JOB if is_same_job else JOB | {"training": JOB["training"] | {"steps": 777}}
    chain = FakeChain(directory.parent / "restored", job=job)
    shutil.copytree(directory, chain.state_directory, dirs_exist_ok=True)
    with chain.open_follower() as follower:
        assert (follower.releases.release is not None) == is_same_job


@pytest.mark.parametrize("is_same_result", [False, True])
def test_warm_start_ignores_the_result_of_the_job_without_one(directory, is_same_result):
    job = read_model(directory / MODEL_FILE_NAME).job
    model = msgspec.structs.replace(job.model, warm_start="earlier.safetensors")
    if not is_same_result:
        (directory / RESULT_FILE_NAME).write_text('{"steps": 5}')
    store = ReleaseStore(directory, msgspec.structs.replace(job, model=model))
    assert (store.release is None) == is_same_result
