"""Audits a run as its parties would: each writes evidence, and an auditor has only the files."""

import contextlib
import io
import json

from duotrain.cli.main import run_command


def audit_through_files(arguments_by_party, consortium_path, *options):
    """Return the JSON of `audit`, after checking that it has authenticated every party."""
    paths = [consortium_path.with_name(f"{name}.evidence.json") for name in arguments_by_party]
    for path, own_arguments in zip(paths, arguments_by_party.values(), strict=True):
        assert run_command(["evidence", *map(str, own_arguments), "--output", str(path)]) == 0
    arguments = "audit", *paths, "--consortium", consortium_path, "--json", *options
    with contextlib.redirect_stdout(io.StringIO()) as output:
        exit_status = run_command(list(map(str, arguments)))
    result = json.loads(output.getvalue())
    assert exit_status == (2 if result["findings"] else 0)
    sources = {party["name"]: party["sources"] for party in result["parties"]}
    assert sources == {name: ["signed"] for name in arguments_by_party}
    return result
