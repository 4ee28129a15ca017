"""Random schedules that combine takeovers and lost workers with top-ups or streaming."""

import contextlib
from random import Random

from simulation import standby_runs
from simulation.disk_image import DiskImage
from simulation.faults import FaultInjector
from simulation.scenario import SERVER_NAMES, TOP_UP_FIELDS
from simulation.schedule import Outcome
from simulation.seams import EARLY_SUM_EVENT

STEP_COUNT = 24
LAST_FAULT_STEP = STEP_COUNT - 5
PROGRESS_TIMEOUT_SECONDS = 60
POINT_FAULT_NAMES = (
    *["pause_small_silo", "interrupt_at_point"] * 2,
    "interrupt_commit",
    "interrupt_after_early_release",
    "partition_one_way",
    "fill_disk",
)


def draw_fields(random: Random):
    model = random.choice(["linear", "fused"])
    job_fields = random.choice(
        [
            TOP_UP_FIELDS | {"model": model},
            {"model": "private", "straggler_policy": random.choice(["wait", "defer"])},
            {"model": model, "straggler_policy": random.choice(["wait", "defer"])},
        ]
    )
    return job_fields | {
        "step_count": STEP_COUNT,
        "checkpoint_interval": random.choice([2, 5, 100]),
        "validation_interval": random.choice([None, None, 7]),
        "export_interval": random.choice([None, None, 6]),
        "has_clipping": random.random() < 0.2,
        "worker_count": random.choice([2, 2, 3]),
        "has_several_hosts": random.random() < 0.8,
    }


class CombinedFaults:
    """Each lost node returns after a random time, or at `end_faults`."""

    def __init__(self, run: standby_runs.StandbyRun):
        self._run, self._world, self._random = run, run.world, run.world.random
        self._injector = FaultInjector(run.world, POINT_FAULT_NAMES)
        self._remedies = {}

    def inject_fault(self):
        faults = [self._lose_active_coordinators, self._lose_worker, self._pause_silo]
        faults += [self._restart_coordinators, self._empty_disk]
        fault = self._random.choice([*faults, *[self._injector.inject_fault] * 3])
        if event_name := self._random.choice(["", EARLY_SUM_EVENT, "top-up"]):
            self._wait_for_event(event_name)
        if self._run.step < LAST_FAULT_STEP:
            fault()

    def end_faults(self):
        self._injector.stop_faults()
        for name in list(self._remedies):
            self._remedies.pop(name)()

    def _wait_for_event(self, name):
        counters, step = self._world.counters, self._run.step
        if name == "top-up":
            self._pause_silo()
        count = counters[name]
        self._run.run_for(2, lambda: counters[name] > count or self._run.step > step + 1)

    def _lose_node(self, name):
        def end_fault():
            if self._remedies.get(name) is remedy:
                self._remedies.pop(name)()

        if name not in self._remedies and self._run.nodes[name].is_running:
            fault = self._random.choice(standby_runs.NODE_FAULTS)
            self._world.record_event(f"lost by {fault}", name)
            self._remedies[name] = remedy = self._run.lose_node(name, fault)
            self._world.scheduler.call_later(self._random.uniform(0.1, 8), end_fault)

    def _lose_active_coordinators(self):
        server_names = self._random.sample(SERVER_NAMES, self._random.randint(1, 2))
        for name in self._run.get_active_names():
            if self._run.nodes[name].party_name in server_names:
                self._lose_node(name)

    def _lose_worker(self):
        self._lose_node(self._random.choice(self._world.workers).name)

    def _pause_silo(self):
        if (silo := self._random.choice(self._world.silos[-7:])).is_running:
            silo.process.pause(self._random.uniform(0.3, 2))

    def _restart_coordinators(self):
        for node in self._world.coordinators:
            if node.name in self._remedies:
                self._remedies.pop(node.name)()
            self._world.crash_node(node, is_power_loss=True)

    def _empty_disk(self):
        node = self._random.choice([*self._world.coordinators, self._world.silos[-1]])
        is_redundant = not node.is_coordinator or self._run.is_redundant(node.name)
        if is_redundant and node.name not in self._remedies:
            self._world.record_event("empty disk", node.name)
            self._run.replace_disk(node.name, DiskImage())


def run_combined_schedule(seed: int, **scenario_fields) -> Outcome:
    random = Random(seed)
    fields = draw_fields(random) | scenario_fields
    with standby_runs.start_run(**fields) as run:
        world = run.world
        world.random.seed(seed)
        with contextlib.suppress(AssertionError):
            _inject_faults(run, CombinedFaults(run))
            run.check_models()
            return Outcome([], world.counters.copy(), world.trace.copy())
        violations = world.checker.violations or [f"the run stalls after step {run.step}"]
        return Outcome(violations.copy(), world.counters.copy(), world.trace.copy())


def _inject_faults(run, faults):
    random = run.world.random
    run.advance_by(1)
    while run.step < LAST_FAULT_STEP:
        for _ in range(random.randint(1, 4)):
            faults.inject_fault()
            step = run.step
            run.run_for(random.expovariate(random.choice([1, 30])), lambda s=step: run.step > s)
        run.advance_by(run.step < LAST_FAULT_STEP, PROGRESS_TIMEOUT_SECONDS)
    faults.end_faults()
