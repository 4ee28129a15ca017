"""Writes and loads a deployment: the files of docs/deployment.md and each node's host."""

import hashlib
import json
import math
import re
import tomllib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, field

import numpy as np
import tomli_w

from checker import product
from checker.records import CheckerError

SERVERS = ("orchestrator", "helper")
MIN_PRIVATE_STEP_COUNT = 1_000
MIN_PRIVATE_ROW_COUNT = 100_000
OUTLIER_VALUE = 2_000.0
OUTLIER_SETTINGS = [
    'data.numeric=["f00"]',
    "data.standardize=false",
    "data.validation_fraction=0",
    "training.optimizer.lr=1e-6",
    "precision.gradient_scale=16",
    'model.silo=[{type="linear",out_features=2}]',
    'model.server=[{type="linear",out_features=1}]',
    "model.loss.pos_weight=1",
]


@dataclass(frozen=True)
class Options:
    orchestrator_hosts: list
    helper_hosts: list
    silo_hosts: list
    profile: str = "benchmark"
    silos: int = 14
    rows: int = 400_000
    steps: int = 600
    workers: int = 2
    replicas: int = 1
    coordinators: int = 1
    base_port: int = 7400
    bind_host: str = ""
    outlier_step: int = 0
    earlier_python: str = ""
    settings: list = field(default_factory=list)


@dataclass(frozen=True)
class Node:
    name: str
    party: str
    role: str
    host: str
    metrics_port: int
    arguments: list


class Deployment:
    def __init__(self, directory):
        self.directory = directory.resolve()
        self.job_path = self.directory / "job.toml"
        self.data_directory = self.directory / "data"
        self.job = tomllib.loads(self.job_path.read_text())
        content = json.loads((self.directory / "deployment.json").read_text())
        self.nodes = {node["name"]: Node(**node) for node in content["nodes"]}
        self.table_sizes = content["table_sizes"]
        self.schedule = content["schedule"]
        self.job_hash = content["job_hash"]
        self.outlier_step = content["outlier_step"]
        self.earlier_python = content["earlier_python"]

    def has_consent(self):
        return any(product.CONSENT_OPTION in node.arguments for node in self.nodes.values())

    def list_nodes(self, role):
        return [name for name, node in self.nodes.items() if node.role == role]

    def count_silo_parameters(self):
        return count_silo_parameters(self.job)

    def restricts_releases(self):
        return not count_silo_parameters(self.job) and "export_interval" not in self.job["training"]

    def get_checkpoint_interval(self):
        """The job's value, or the default of job-file.md."""
        default = min(max(2**21 // max(self.count_silo_parameters(), 1), 8), 50)
        return self.job["training"].get("checkpoint_interval", default)

    def list_coordinators(self, *servers):
        return [name for name, node in self.nodes.items() if node.role in (servers or SERVERS)]

    def get_host_nodes(self, host):
        nodes = [node for node in self.nodes.values() if node.host == host]
        if not nodes:
            hosts = sorted({node.host for node in self.nodes.values()})
            raise CheckerError(f"host {host!r} has no node; the hosts are {hosts}")
        return nodes


def count_silo_parameters(job):
    """Returns the number of trained silo weights."""
    if job["model"].get("freeze_silo"):
        return 0
    data, parameter_count = job["data"], 0
    width = len(data.get("numeric", []))
    for column in data.get("categorical", {}).values():
        category_count = column.get("buckets") or len(column["values"]) + 1
        parameter_count += category_count * column.get("embedding_dim", 0)
        width += column.get("embedding_dim", category_count)
    for layer in job["model"].get("silo", []):
        if layer["type"] == "linear":
            parameter_count += (width + layer.get("bias", True)) * layer["out_features"]
        elif layer["type"] == "layer_norm":
            parameter_count += 2 * width
        width = layer.get("out_features", width)
    return parameter_count


def summarize_batches(batches, table_sizes):
    """Returns each step's rows per silo, and a digest and the spread of the rows' use counts."""
    boundaries = np.cumsum(list(table_sizes.values()))
    use_counts = np.zeros(boundaries[-1], np.int64)
    row_counts = []
    for batch in batches:
        np.add.at(use_counts, batch, 1)
        silo_indexes = np.searchsorted(boundaries, batch, side="right")
        row_counts.append(np.bincount(silo_indexes, minlength=len(boundaries)).tolist())
    used = use_counts[use_counts > 0]
    return {
        "row_counts": row_counts,
        "use_digest": hashlib.sha256(use_counts.tobytes()).hexdigest(),
        "use_spread": int(np.ptp(used)) if used.size else 0,
    }


def apply_settings(job_path, settings):
    """Applies `KEY=VALUE` settings, in which KEY is dotted and VALUE is TOML or a bare string."""
    job = tomllib.loads(job_path.read_text())
    for setting in settings:
        key, _, text = setting.partition("=")
        *table_names, name = key.split(".")
        table = job
        for table_name in table_names:
            table = table.setdefault(table_name, {})
        is_bare_string = text.isalpha() and text not in ("true", "false")
        table[name] = text if is_bare_string else tomllib.loads(f"value = {text}")["value"]
    job_path.write_text(tomli_w.dumps(job))


def needs_consent(job):
    is_cross_entropy = job["model"].get("loss", {}).get("type") == "cross_entropy"
    has_exports = "export_interval" in job["training"]
    has_validations = "interval" in job.get("validation", {})
    return count_silo_parameters(job) > 0 or is_cross_entropy or has_exports or has_validations


def is_below_minimums(job, row_count):
    """The holdout's size is random, so the margin is five standard deviations."""
    training = job["training"]
    held_out_count = row_count * job["data"].get("validation_fraction", 0)
    row_count -= held_out_count + 5 * held_out_count**0.5
    row_count = min(row_count, training["steps"] * training["batch_size"])
    return training["steps"] < MIN_PRIVATE_STEP_COUNT or row_count < MIN_PRIVATE_ROW_COUNT


def assign_nodes(options, silo_names, job):
    """Returns the nodes and the addresses by option. Node i uses ports base + 2i and the next."""
    nodes, addresses = [], defaultdict(list)

    def add_node(name, party, role, host, arguments, option_suffix=""):
        port = options.base_port + 2 * len(nodes)
        if party in SERVERS:
            addresses[party + option_suffix].append(f"{host}:{port}")
            arguments += ["--bind", f"{options.bind_host}:{port}"] if options.bind_host else []
        arguments += ["--identity", f"identities/{party}", "--metrics", str(port + 1)]
        nodes.append(Node(name, party, role, host, port + 1, [role, *arguments]))

    server_hosts = (options.orchestrator_hosts, options.helper_hosts)
    for server, hosts in zip(SERVERS, server_hosts, strict=True):
        add_node(server, server, server, hosts[0], [])
        for index in range(options.workers):
            host = hosts[(index + 1) % len(hosts)]
            add_node(f"{server}-worker-{index}", server, "worker", host, ["--index", str(index)])
        if options.coordinators > 1:
            add_node(f"{server}.1", server, server, hosts[-1], ["--replica", "1"], "-standby")
    for index, silo in enumerate(silo_names):
        for replica in range(options.replicas):
            host = options.silo_hosts[(index + replica) % len(options.silo_hosts)]
            arguments = ["--data", f"data/{silo}.parquet", "--replica", str(replica)]
            if needs_consent(job) or is_below_minimums(job, options.rows) or options.earlier_python:
                arguments.append(product.CONSENT_OPTION)
            add_node(f"{silo}.{replica}" if replica else silo, silo, "silo", host, arguments)
    return nodes, addresses


def plant_outliers(path, row_indexes):
    """Bounds `f00`, except in the rows at `row_indexes`, which no server may notice."""
    import pyarrow.parquet

    columns = pyarrow.parquet.read_table(path).to_pydict()
    columns["f00"] = [value and math.sin(value) for value in columns["f00"]]
    for row_index in row_indexes:
        if row_index < len(columns["is_fraud"]):
            columns["f00"][row_index], columns["is_fraud"][row_index] = OUTLIER_VALUE, row_index % 2
    pyarrow.parquet.write_table(pyarrow.table(columns), path)


def prepare_deployment(directory, options):
    import pyarrow.parquet  # Only this command needs it, and it would triple a recorder's memory.

    if directory.exists() and any(directory.iterdir()):
        raise CheckerError(f"{directory} is not empty; pass a new directory")
    directory.mkdir(parents=True, exist_ok=True)

    python = options.earlier_python

    def run_step(*arguments):
        return product.get_command_output(*arguments, directory=directory, python=python)

    sizes = ["--silos", options.silos, "--rows", options.rows, "--steps", options.steps]
    run_step("synth", ".", "--profile", options.profile, *sizes)
    outlier_settings = OUTLIER_SETTINGS if options.outlier_step else []
    apply_settings(directory / "job.toml", [*options.settings, *outlier_settings])
    job_hash = re.search("[0-9a-f]{64}", run_step("hash", "job.toml"))[0]
    table_sizes = {
        path.stem: pyarrow.parquet.read_metadata(path).num_rows
        for path in sorted((directory / "data").glob("*.parquet"))
    }
    parties = [*SERVERS, *table_sizes]
    (directory / "identities").mkdir()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda p: run_step("keygen", p, "--identity", f"identities/{p}"), parties))
    job = tomllib.loads((directory / "job.toml").read_text())
    nodes, addresses = assign_nodes(options, list(table_sizes), job)
    run_step(
        "consortium",
        *(f"identities/{party}/certificate.pem" for party in parties),
        *(f"--{server}={server}={','.join(addresses[server])}" for server in SERVERS),
        *(f"--{option}={addresses[option][0]}" for option in addresses.keys() - SERVERS),
    )
    inputs = (directory / "job.toml", "--data-dir", directory / "data")
    if options.outlier_step:
        batch = list(product.iterate_batches(*inputs))[options.outlier_step - 1]
        for index, silo in enumerate(table_sizes):
            plant_outliers(directory / "data" / f"{silo}.parquet", [] if index else batch)
    batches = product.iterate_batches(*inputs, python=python)
    content = {
        "nodes": [asdict(node) for node in nodes],
        "job_hash": job_hash,
        "outlier_step": options.outlier_step,
        "earlier_python": python,
        "table_sizes": table_sizes,
        "schedule": summarize_batches(batches, table_sizes),
    }
    (directory / "deployment.json").write_text(json.dumps(content))
    return Deployment(directory)
