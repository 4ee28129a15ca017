"""Appends the final evidence of one host's stopped nodes to its record."""

import re
import tempfile
from pathlib import Path

from checker import formats, leaks, product
from checker.deployment import SERVERS, summarize_batches
from checker.processes import NodeFiles
from checker.records import CheckerError, RecordWriter

INTERNAL_ERROR_LINE = re.compile(r"(?m)^(?:Traceback|.*\binternal \w+ at ).*")


def is_audited(node, files):
    """A replaced coordinator's successor is on another host. `check_audits` audits both."""
    if node.role not in SERVERS:
        return node.role == "silo"
    status = product.read_status(files.state_directory)
    return bool(status) and status["state"] == "finished"


def collect_host(deployment, host, state_root, record_directory):
    writer = RecordWriter(record_directory, host)
    nodes = deployment.get_host_nodes(host)
    files = {node.name: NodeFiles(node, state_root, record_directory) for node in nodes}
    if running_names := [name for name in files if files[name].find_process()]:
        raise CheckerError(f"nodes {running_names} are running; collect after `run` has ended")
    audited = [files[n.name].state_directory for n in nodes if is_audited(n, files[n.name])]
    if audited:
        result = product.run_command("audit", *audited, "--json")
        writer.append_entry("audit", exit_status=result.returncode, output=result.stdout[:4000])
    secret_arrays = []
    for node in nodes:
        state_directory = files[node.name].state_directory
        collect_files(node, files[node.name], writer)
        if node.role != "worker":
            text, error = product.create_evidence(state_directory)
            kind = "evidence" if text else "evidence_error"
            writer.append_entry(kind, node=node.name, text=text or error)
        if node.role in SERVERS:
            secret_arrays += collect_server(deployment, node, state_directory, writer)
        elif node.role == "silo" and (state_directory / "result.json").exists():
            result = product.read_result(state_directory)
            head = product.read_silo_head(state_directory)
            writer.append_entry("result", node=node.name, head=head, **result)
    if server_nodes := [node for node in nodes if node.party in SERVERS]:
        # A host with only workers has no log to replay, so it knows only the statistics.
        secret_arrays = secret_arrays or train_reference(deployment, "--steps", 0)[1]
        identities = (deployment.directory / "identities" / server for server in SERVERS)
        scanner = leaks.LeakScanner(secret_arrays, map(product.read_storage_key, identities))
        for node in server_nodes:
            # A backup has payloads of steps, which the end of the run prunes.
            directories = (files[node.name].state_directory, files[node.name].backup_directory)
            paths = [path for root in directories for path in root.rglob("*") if path.is_file()]
            paths += files[node.name].directory.glob("output.log")
            findings = [finding for path in paths for finding in scanner.scan_file(path)]
            size_bytes = sum(path.stat().st_size for path in paths)
            writer.append_entry(
                "scan", node=node.name, size_bytes=size_bytes, findings=findings[:20]
            )


def collect_files(node, files, writer):
    directory, is_silo = files.state_directory, node.role == "silo"
    patterns = "snapshot-*", "profile.json", "comparison.v1"
    private_paths = [path for pattern in patterns for path in directory.glob(pattern)]
    output = files.output_path.read_text(errors="replace") if files.output_path.exists() else ""
    writer.append_entry(
        "files",
        node=node.name,
        run_end=product.read_run_end(directory),
        private_modes=[path.stat().st_mode & 0o777 for path in private_paths],
        undocumented_names=leaks.find_undocumented_silo_files(directory) if is_silo else [],
        internal_errors=INTERNAL_ERROR_LINE.findall(output)[:20],
    )


def collect_server(deployment, node, state_directory, writer):
    """Records the log and its central replay, and returns the replay's secret values."""
    log, chain = product.read_log(state_directory), product.read_chain(state_directory)
    writer.append_entry(
        "final_log",
        node=node.name,
        rows=log or [],
        chain=chain,
        contents=product.read_record_contents(state_directory),
        missing_payloads=formats.find_missing_payloads(state_directory),
        **formats.summarize_records(state_directory),
    )
    if not log:
        return []
    result, secret_arrays = train_reference(deployment, "--replay", state_directory)
    batches = product.iterate_batches(
        deployment.job_path, "--data-dir", deployment.data_directory, "--replay", state_directory
    )
    summary = summarize_batches(batches, deployment.table_sizes)
    writer.append_entry("replay", node=node.name, **result, **summary)
    return secret_arrays


def train_reference(deployment, *options):
    inputs = [deployment.job_path, "--data-dir", deployment.data_directory]
    with tempfile.TemporaryDirectory() as directory:
        product.get_command_output("reference", *inputs, "--output-dir", directory, *options)
        result = product.read_result(Path(directory))
        model_path = Path(directory) / "model.safetensors"
        return result, leaks.read_secret_arrays(model_path, result["steps"] > 0)
