"""Random fault schedules. A seed fixes the job and the faults, but not how processes interleave."""

import contextlib
import random
import shutil
import signal
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from duotrain.commit.record import SERVER_NAMES
from support.cluster_harness import create_workspace
from support.fault_injection.runner import FaultRun, start_run

ROUND_COUNT = 12
STEPS_PER_ROUND = 5
MAX_FAULT_SECONDS = 0.4


class RandomFaults:
    """Each fault is a context. Only one server loses data between two commits."""

    def __init__(self, run: FaultRun, generator: random.Random) -> None:
        self._run = run
        self._generator = generator
        self._party_names = [*SERVER_NAMES, *run.silo_names]

    def run_round(self, last_step: int) -> None:
        """Inject overlapping faults while the run advances, then require progress."""
        generator, run = self._generator, self._run
        faults = [
            self._kill_nodes,
            self._kill_at_point,
            self._kill_silo_children,
            self._pause_node,
            self._partition_link,
            self._reset_link,
            self._corrupt_link,
            self._fill_server_disk,
            self._replace_disk,
        ]
        run.control.set_step_limit(last_step)
        with contextlib.ExitStack() as active_faults:
            for fault in generator.sample(faults, generator.randint(1, 3)):
                time.sleep(generator.expovariate(1 / 0.015))
                active_faults.enter_context(contextlib.contextmanager(fault)())
            end_time = time.monotonic() + generator.uniform(0, MAX_FAULT_SECONDS)
            run.wait_until(lambda: time.monotonic() > end_time, "end of the faults")
        run.advance_to(last_step)

    def _choose_node(self) -> str:
        return self._generator.choice(list(self._run.nodes))

    def _choose_link(self) -> list[str]:
        server = self._generator.choice(SERVER_NAMES)
        peer = self._generator.choice(self._party_names)  # A server's peer may be its workers.
        return self._generator.sample([server, peer], 2)

    def _kill_nodes(self) -> Iterator[None]:
        for name in {self._choose_node() for _ in range(self._generator.randint(1, 3))}:
            self._run.signal_node(name, signal.SIGKILL)
        yield

    def _kill_at_point(self) -> Iterator[None]:
        operation = self._generator.choice(
            [
                "store record *",
                "send Chain[CAS]*",
                "receive Chain[CARP]*",
                "* RecordDelivery",
                "* Opening *",
            ]
        )
        timing = self._generator.choice(["before", "after"])
        self._run.control.add_kill(self._generator.choice(SERVER_NAMES), f"{timing} {operation}")
        yield

    def _kill_silo_children(self) -> Iterator[None]:
        """The largest silo has child processes if the batch is large."""
        self._run.kill_children(self._run.silo_names[0])
        yield

    def _pause_node(self) -> Iterator[None]:
        self._run.signal_node(name := self._choose_node(), signal.SIGSTOP)
        yield
        self._run.signal_node(name, signal.SIGCONT)

    def _partition_link(self) -> Iterator[None]:
        self._run.proxy.block_direction(*self._choose_link())
        yield
        self._run.proxy.heal_partitions()

    def _reset_link(self) -> Iterator[None]:
        yield
        self._run.proxy.reset_links(*self._choose_link())

    def _corrupt_link(self) -> Iterator[None]:
        self._run.proxy.corrupt_next_segment(*self._choose_link())
        yield

    def _fill_server_disk(self) -> Iterator[None]:
        flag_path = self._run.control.get_full_flag_path(self._generator.choice(SERVER_NAMES))
        flag_path.touch()
        yield
        flag_path.unlink()

    def _replace_disk(self) -> Iterator[None]:
        """Put back the party's disk as it was at its previous replacement, or an empty one."""
        run, party_name = self._run, self._generator.choice(self._party_names)
        directory, backup = run.get_state_directory(party_name), run.control.directory / party_name
        with run.take_offline(*(name for name in run.nodes if name.split("/")[0] == party_name)):
            removed = Path(shutil.move(directory, run.control.directory / "removed"))
            if backup.exists():
                backup.rename(directory)
            removed.rename(backup)
        yield


def create_random_job(generator: random.Random) -> dict[str, Any]:
    return {
        "data": {"validation_fraction": 0.2},
        "training": {
            "steps": ROUND_COUNT * STEPS_PER_ROUND + 2,
            "batch_size": generator.choice([8, 64, 1024]),
            "checkpoint_interval": generator.choice([1, 3, 10]),
            "export_interval": generator.choice([7, 100]),
            "straggler_policy": generator.choice(["wait", "wait", "defer"]),
            "min_contributing_silos": 1,
            **generator.choice([{}, {"optimizer": {"type": "adam"}, "max_grad_norm": 0.1}]),
        },
        "validation": {"interval": generator.choice([2, 9])},
    }


def run_random_schedule(directory: Path, seed: int) -> None:
    generator = random.Random(seed)
    workspace = create_workspace(directory, (900, 200, 10), create_random_job(generator))
    with start_run(workspace, worker_count=generator.randint(1, 2), has_proxy=True) as run:
        faults = RandomFaults(run, generator)
        run.advance_to(0)
        for round_index in range(ROUND_COUNT):
            faults.run_round((round_index + 1) * STEPS_PER_ROUND)
        run.finish_and_verify()
