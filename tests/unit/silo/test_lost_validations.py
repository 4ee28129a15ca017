"""An export removes the validations of lost later records from validation.jsonl."""

import json

from support.follower_harness import FakeChain


def read_steps(path):
    return [json.loads(line)["step"] for line in path.read_bytes().splitlines()]


def test_export_moves_validations_of_lost_later_records(tmp_path):
    chain = FakeChain(tmp_path, "step", "validation", "step", "export", "step", "validation")
    path = chain.state_directory / "validation.jsonl"
    with chain.open_follower() as follower:
        chain.apply_records(follower, range(3))
    lost_entry = json.loads(path.read_text()) | {"step": 9, "attempt": "ab" * 32}
    path.write_text(f"{path.read_text()}{json.dumps(lost_entry)}\n")
    with chain.open_follower() as follower:
        chain.apply_records(follower, range(5))
        assert read_steps(path) == [1]
        chain.apply_records(follower, [5, 6])
    assert read_steps(path.with_name("validation-before-rewind.jsonl")) == [9]
    with chain.open_follower() as follower:  # A replay keeps the chain's later validation.
        chain.apply_records(follower, range(5))
    assert read_steps(path) == [1, 3]
