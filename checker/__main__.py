"""The command line: python -m checker COMMAND."""

import argparse
import dataclasses
import json
import signal
import sys
import threading
from pathlib import Path

from checker import checks
from checker.collector import collect_host
from checker.deployment import Deployment, Options, prepare_deployment
from checker.faults import ACTIONS, inject_fault, inject_random_faults
from checker.history import History
from checker.loopback import draw_faults, run_loopback
from checker.misconfigurations import MISCONFIGURATIONS
from checker.recorder import record_host
from checker.records import CheckerError, RecordWriter, read_entries
from checker.scenarios import SCENARIOS, run_scenario

PRINTED_MESSAGE_COUNT = 8


def run_prepare(arguments):
    """Write a job, data, identities and a consortium file for the given hosts."""
    values = {field.name: getattr(arguments, field.name) for field in dataclasses.fields(Options)}
    for node in prepare_deployment(arguments.deployment, Options(**values)).nodes.values():
        print(node.host, node.name)


def run_host(arguments):
    """Run and record this host's nodes, then collect. The same command resumes."""
    stop_event = threading.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: stop_event.set())
    deployment = Deployment(arguments.deployment)
    host_arguments = (deployment, arguments.host, arguments.state_dir, arguments.record_dir)
    record_host(*host_arguments, stop_event, arguments.timeout, {})
    if not stop_event.is_set():
        collect_host(*host_arguments)
        print(f"collected {arguments.host}")


def run_collect(arguments):
    """Append the final evidence of a host whose `run` was interrupted."""
    deployment = Deployment(arguments.deployment)
    collect_host(deployment, arguments.host, arguments.state_dir, arguments.record_dir)


def run_fault(arguments):
    """Inject a fault into one node of this host."""
    deployment = Deployment(arguments.deployment)
    nodes = {node.name: node for node in deployment.get_host_nodes(arguments.host)}
    if arguments.node not in nodes:
        raise CheckerError(f"node {arguments.node!r} is not one of this host's {list(nodes)}")
    writer = RecordWriter(arguments.record_dir, arguments.host)
    node = nodes[arguments.node]
    if not inject_fault(
        deployment, node, arguments.action, arguments.seconds, arguments.state_dir, writer
    ):
        raise CheckerError(f"node {node.name} is not running")


def run_random_faults(arguments):
    """Inject seeded faults into this host's nodes, until one of them reports --last-step."""
    deployment = Deployment(arguments.deployment)
    writer = RecordWriter(arguments.record_dir, arguments.host)
    schedule = (arguments.seed, arguments.mean_gap, arguments.last_step)
    inject_random_faults(deployment, arguments.state_dir, writer, *schedule)


def run_note(arguments):
    """Record a fault that no recorder can observe, such as a partition."""
    RecordWriter(arguments.record_dir, "notes").append_entry(
        "note",
        hosts=arguments.hosts,
        start=arguments.start,
        end=arguments.end,
        is_isolated=arguments.isolated,
    )


def run_all_hosts(arguments):
    """Run every host on this machine under seeded faults."""
    deployment = Deployment(arguments.deployment)
    faults = draw_faults(deployment, arguments.seed, arguments.faults)
    run_loopback(deployment, arguments.directory, faults, arguments.timeout)


def run_named_scenario(arguments):
    """Prepare, run and check one seeded scenario on this machine."""
    if (arguments.name.startswith("upgrade")) != bool(arguments.earlier_python):
        raise CheckerError("pass --earlier-python for the `upgrade` scenarios, and only for them")
    options = {"base_port": arguments.base_port, "earlier_python": arguments.earlier_python}
    run_scenario(arguments.name, arguments.directory, arguments.seed, arguments.timeout, **options)
    arguments.deployment = arguments.directory / "deployment"
    arguments.records = [arguments.directory / "records"]
    return run_check(arguments)


def run_check(arguments):
    """Check the records against every promise. Exit with status 1 on a violation."""
    history = History(Deployment(arguments.deployment), read_entries(arguments.records))
    limits = checks.Limits(arguments.clock_skew, arguments.recovery_limit, arguments.naming_limit)
    exit_status = 0
    for check, messages in checks.find_violations(history, limits).items():
        is_ignored = arguments.ignore_timing and check in checks.TIMING_CHECKS
        check_result = "pass" if not messages else "ignored" if is_ignored else "FAIL"
        exit_status |= check_result == "FAIL"
        print(f"{check_result:8}{check.__name__}", f"({len(messages)})" if messages else "")
        for message in messages[:PRINTED_MESSAGE_COUNT]:
            print(f"{'':10}{message}")
    print(json.dumps(checks.measure_history(history, limits), indent=1))
    return exit_status


def split_hosts(text):
    return text.split(",")


def add_limit_options(add_argument):
    add_argument("--clock-skew", type=float, default=checks.Limits.clock_skew_seconds)
    add_argument("--recovery-limit", type=float, default=checks.Limits.recovery_seconds)
    add_argument("--naming-limit", type=float, default=checks.Limits.naming_seconds)
    add_argument("--ignore-timing", action="store_true")


def create_parser():
    parser = argparse.ArgumentParser("python -m checker", description="See checker/README.md.")
    subparsers = parser.add_subparsers(required=True)

    def add_command(name, function, is_per_host=False):
        command = subparsers.add_parser(name, help=function.__doc__, description=function.__doc__)
        command.set_defaults(function=function)
        if name not in ("note", "scenario"):
            command.add_argument("deployment", type=Path)
        if is_per_host:
            command.add_argument("--host", required=True)
            command.add_argument("--state-dir", type=Path, required=True)
            command.add_argument("--record-dir", type=Path, required=True)
        return command.add_argument

    add_argument = add_command("prepare", run_prepare)
    for index, role in enumerate(("orchestrator", "helper", "silo"), 1):
        add_argument(f"--{role}-hosts", type=split_hosts, default=[f"127.0.0.{index}"])
    for field in dataclasses.fields(Options):
        if field.default is not dataclasses.MISSING:
            add_argument(
                f"--{field.name.replace('_', '-')}", type=field.type, default=field.default
            )
    add_argument("--set", dest="settings", action="append", default=[], metavar="KEY=VALUE")
    add_command("run", run_host, is_per_host=True)("--timeout", type=float, default=3600)
    add_command("collect", run_collect, is_per_host=True)
    add_argument = add_command("fault", run_fault, is_per_host=True)
    add_argument("action", choices=ACTIONS + MISCONFIGURATIONS)
    add_argument("node")
    add_argument("--seconds", type=float, default=0)
    add_argument = add_command("random-faults", run_random_faults, is_per_host=True)
    add_argument("--seed", default="0")
    add_argument("--mean-gap", type=float, default=20)
    add_argument("--last-step", type=int, required=True)
    add_argument = add_command("note", run_note)
    add_argument("--record-dir", type=Path, required=True)
    add_argument("--hosts", type=split_hosts, required=True)
    add_argument("--start", type=float, required=True)
    add_argument("--end", type=float, required=True)
    add_argument("--isolated", action="store_true")
    add_argument = add_command("loopback", run_all_hosts)
    add_argument("directory", type=Path)
    add_argument("--seed", type=int, default=0)
    add_argument("--faults", type=int, default=20)
    add_argument("--timeout", type=float, default=600)
    add_argument = add_command("check", run_check)
    add_argument("records", type=Path, nargs="+")
    add_limit_options(add_argument)
    add_argument = add_command("scenario", run_named_scenario)
    add_argument("name", choices=SCENARIOS)
    add_argument("directory", type=Path)
    add_argument("--seed", type=int, default=0)
    add_argument("--timeout", type=float, default=600)
    add_argument("--base-port", type=int, default=Options.base_port)
    add_argument("--earlier-python", default="")
    add_limit_options(add_argument)
    return parser


def main():
    arguments = create_parser().parse_args()
    try:
        return arguments.function(arguments)
    except CheckerError as error:
        print(f"error: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
