"""Seeded runs on one machine whose faults overlap, and aim at the features' interactions."""

import random
from dataclasses import replace

from checker import operations
from checker.deployment import SERVERS, Options, prepare_deployment
from checker.loopback import start_loopback

HOSTS = (["127.0.0.1"], ["127.0.0.2"], ["127.0.0.3"])
DEFER = "training.straggler_policy=defer"
SHARED_JOB = Options(
    *HOSTS,
    "demo",
    silos=4,
    rows=20_000,
    steps=600,
    coordinators=2,
    settings=["training.batch_size=256"],
)
PRIVATE_JOB = replace(
    SHARED_JOB, rows=140_000, steps=1000, settings=[*SHARED_JOB.settings, "model.silo=[]"]
)


def vary_job(options, *settings, **fields):
    return replace(options, settings=[*options.settings, *settings], **fields)


def draw_fault(generator, name, max_delay_seconds, actions=("kill", "kill", "terminate", "pause")):
    action = generator.choice(actions)
    seconds = generator.choice([0.5, 2, 4] if action == "pause" else [0, 0, 2])
    return name, action, seconds, generator.uniform(0, max_delay_seconds)


def draw_takeover(loopback, generator):
    """Hits one or both active coordinators, and often a worker or silo. One can lose its disk."""
    servers = generator.sample(SERVERS, generator.choice([1, 1, 2]))
    first_name, *other_names = map(loopback.find_active_coordinator, servers)
    for role in ("worker", "silo"):
        if generator.random() < 0.4:
            other_names.append(generator.choice(loopback.deployment.list_nodes(role)))
    first_fault = draw_fault(generator, first_name, 0.05, ("kill", "pause", "pause", "empty"))
    return [first_fault, *(draw_fault(generator, name, 0.5) for name in other_names)]


def draw_lost_worker(loopback, generator):
    """Pauses small silos, whose rows few others replace, and hits a worker during the top-up."""
    silos = generator.sample(loopback.deployment.list_nodes("silo")[12:], generator.randint(1, 2))
    names = [generator.choice(loopback.deployment.list_nodes("worker"))]
    if generator.random() < 0.3:
        names.append(loopback.find_active_coordinator(generator.choice(SERVERS)))
    # A paused silo is late after about 0.1 s.
    return [
        *((name, "pause", 0.7) for name in silos),
        *(
            (name, generator.choice(["kill", "pause"]), 0.7, generator.uniform(0.1, 0.25))
            for name in names
        ),
    ]


def draw_lost_disks(loopback, generator):
    """Replaces the disks of both active coordinators, of one server's two, or of every silo."""
    loopback.wait_for_standbys()
    deployment, server = loopback.deployment, generator.choice(SERVERS)
    if generator.random() < 0.4:
        actions = [generator.choice(["empty", "restore"])]
        faults = [draw_fault(generator, n, 0.1, actions) for n in deployment.list_nodes("silo")]
        return [*faults, draw_fault(generator, loopback.find_active_coordinator(server), 0.3)]
    active_names = list(map(loopback.find_active_coordinator, SERVERS))
    names = generator.choice([active_names, deployment.list_coordinators(server)])
    return [draw_fault(generator, name, 0.1, ["empty", "restore", "restore"]) for name in names]


def inject_until_step(loopback, generator, last_step, draw_faults=draw_takeover):
    """Two rounds in three wait for the standbys, and the others hit a server that has none."""
    max_gap_steps = loopback.deployment.job["training"]["steps"] // 20
    loopback.wait_for_step(1)
    while loopback.is_running() and not loopback.has_run_ended():
        if generator.random() < 2 / 3:
            loopback.wait_for_standbys()
        step = loopback.get_committed_step() + generator.randint(1, max_gap_steps)
        if step >= last_step:
            return
        loopback.wait_for_step(step)
        loopback.inject_overlapping_faults(draw_faults(loopback, generator))


def inject_near_step(loopback, generator, step):
    loopback.wait_for_standbys()
    faults = draw_takeover(loopback, generator)
    loopback.wait_for_step(step - generator.randint(1, 4))
    loopback.inject_overlapping_faults(faults)


def finish_with_takeovers(loopback, generator, last_step=None):
    last_step = last_step or loopback.deployment.job["training"]["steps"]
    inject_until_step(loopback, generator, last_step - 100)
    inject_near_step(loopback, generator, last_step)


def finish_with_lost_workers(loopback, generator):
    last_step = loopback.deployment.job["training"]["steps"]
    inject_until_step(loopback, generator, last_step - 50, draw_lost_worker)


def finish_with_lost_disks(loopback, generator):
    """Each backup has an outdated term, and no loss needs a rewind."""
    last_step = loopback.deployment.job["training"]["steps"]
    for step in (last_step // 2, last_step - 100):
        loopback.wait_for_step(1)
        operations.back_up_servers(loopback)
        silos = loopback.deployment.list_nodes("silo")
        loopback.inject_overlapping_faults([(name, "backup", 0) for name in silos])
        inject_until_step(loopback, generator, step, draw_lost_disks)


def inject_at_outliers(loopback, generator):
    inject_near_step(loopback, generator, loopback.deployment.outlier_step)
    loopback.inject_overlapping_faults([(loopback.deployment.list_nodes("silo")[0], "empty", 0)])
    finish_with_takeovers(loopback, generator)


def release_early(loopback, generator):
    inject_until_step(loopback, generator, 200)
    loopback.wait_for_step(1000)
    last_step = operations.set_release_step(loopback, generator.choice([0, 1, 60]))
    inject_near_step(loopback, generator, last_step)


def rewind_twice(loopback, generator):
    """Takeovers separate each backup from its rollback, so the restored terms are outdated."""
    is_private = not loopback.deployment.has_consent()
    for _ in range(2):
        loopback.wait_for_step(max(loopback.get_committed_step(), 0) + 30)
        operations.back_up_servers(loopback)
        for _ in range(2):
            loopback.wait_for_standbys()
            loopback.inject_overlapping_faults(draw_takeover(loopback, generator))
        operations.roll_back_servers(loopback, should_restore=generator.random() < 0.8)
        operations.rewind_run(loopback, *(["--lost-release", 0] if is_private else []))
        loopback.wait_for_step(1)
        loopback.inject_overlapping_faults(draw_takeover(loopback, generator))
    finish_with_takeovers(loopback, generator)


def rewind_release(loopback, generator):
    """Both servers lose a private job's release, which the run may then only repeat."""
    last_step = loopback.deployment.job["training"]["steps"]
    loopback.wait_for_step(last_step - 300)
    operations.back_up_servers(loopback)
    finish_with_takeovers(loopback, generator)
    loopback.wait_for_end()
    operations.roll_back_servers(loopback)
    operations.rewind_run(loopback)
    finish_with_takeovers(loopback, generator)


def upgrade_during_run(loopback, generator):
    """Some nodes crash just before the upgrade, so their files are not those of a clean exit."""
    inject_until_step(loopback, generator, 40)
    for name in generator.sample(list(loopback.deployment.nodes), 4):
        loopback.inject_fault(name, "kill", 0)
    operations.upgrade_nodes(loopback)
    finish_with_takeovers(loopback, generator)


EXPORT_SETTINGS = ("training.export_interval=4", "validation.interval=4")
EARLIER_JOB = replace(SHARED_JOB, coordinators=1, steps=400)
SCENARIOS = {
    "streaming": (PRIVATE_JOB, finish_with_takeovers),
    "streaming-defer": (vary_job(PRIVATE_JOB, DEFER), finish_with_takeovers),
    "exports": (vary_job(SHARED_JOB, *EXPORT_SETTINGS, steps=400), finish_with_takeovers),
    "early-release": (vary_job(PRIVATE_JOB, steps=2000), release_early),
    "top-ups": (vary_job(SHARED_JOB, DEFER, silos=20, workers=3), finish_with_lost_workers),
    "lost-disks": (vary_job(SHARED_JOB, DEFER), finish_with_lost_disks),
    "private-lost-disks": (PRIVATE_JOB, finish_with_lost_disks),
    "outliers": (
        vary_job(SHARED_JOB, rows=80_000, steps=300, outlier_step=150),
        inject_at_outliers,
    ),
    "outliers-defer": (
        vary_job(SHARED_JOB, DEFER, silos=8, rows=80_000, steps=300, outlier_step=100),
        inject_at_outliers,
    ),
    "rewinds": (vary_job(SHARED_JOB, DEFER, steps=800), rewind_twice),
    "private-rewinds": (PRIVATE_JOB, rewind_twice),
    "rewound-release": (PRIVATE_JOB, rewind_release),
    "upgrade": (EARLIER_JOB, upgrade_during_run),
    "upgrade-defer": (vary_job(EARLIER_JOB, DEFER, silos=8), upgrade_during_run),
    "upgrade-private": (vary_job(EARLIER_JOB, "model.silo=[]"), upgrade_during_run),
}


def run_scenario(name, directory, seed, timeout_seconds, **fields):
    """Writes `deployment/`, `state/` and `records/`. `fields` replace those of the `Options`."""
    options, inject_faults = SCENARIOS[name]
    deployment = prepare_deployment(directory / "deployment", replace(options, **fields))
    with start_loopback(deployment, directory, timeout_seconds) as loopback:
        inject_faults(loopback, random.Random(f"{name}-{seed}"))
    return deployment
