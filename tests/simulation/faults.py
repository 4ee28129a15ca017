"""Fault injection. Each schedule enables a random subset of the faults."""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from duotrain.commit.record import encode_record, hash_encoded_record
from duotrain.commit.silo_head import HEAD_FILE_NAME, find_current_slot
from duotrain.model_file import MODEL_FILE_NAME, RESULT_FILE_NAME
from simulation.disk_image import DiskImage
from simulation.scenario import SERVER_NAMES, SILO_NAMES
from simulation.seams import EARLY_SUM_EVENT
from simulation.stored_chain import (
    DATABASE_PATH,
    get_payload_path,
    is_payload_durable,
    read_chain,
)
from simulation.world import Node, World

TRIGGER_PROBABILITY = 0.1


@dataclass
class Trigger:
    """A fault that starts at a random one of the node's points whose name contains `pattern`."""

    start_fault: Callable[[str], None]
    pattern: str
    probability: float
    is_armed: Callable[[], bool] = field(default_factory=lambda: lambda: True)
    max_count: float = math.inf
    """A point that the node has reached more often does not start the fault."""


class FaultInjector:
    def __init__(self, world: World, fault_names=()):
        self.world, self.random, self.checker = world, world.random, world.checker
        self._triggers, self._is_stopped = {}, False
        self._point_counts = Counter()
        world.on_point = self._reach_point
        faults = [
            *[self.interrupt_at_point] * 5,
            self.interrupt_at_new_point,
            self.interrupt_commit,
            self.interrupt_after_early_release,
            self.interrupt_silo_before_commit,
            self.interrupt_now,
            self.partition_one_way,
            self.fill_disk,
        ]
        disk_faults = [
            self.damage_server_disk,
            self.corrupt_payload,
            self.corrupt_record,
            self.damage_silo_disk,
            self.damage_worker_disk,
            self.use_wrong_key,
            # A stale copy of one server plus a restored peer would be a restore of both servers.
            self.random.choice([self.start_duplicate, self.restore_both_servers]),
        ]
        if world.scenario.is_wide:
            faults += [self.slow_down_link, *[self.delay_silo_replay] * 3, self.corrupt_output]
        self._faults = [fault for fault in faults if self.random.random() < 0.7] or faults
        self._disk_faults = [fault for fault in disk_faults if self.random.random() < 0.7]
        if fault_names:
            selected = [getattr(self, name) for name in fault_names]
            self._faults = [fault for fault in selected if fault in faults] or [self.interrupt_now]
            self._disk_faults = [fault for fault in selected if fault not in faults]

    @property
    def is_run_ending(self):
        """Nodes may exit from now on, and nothing can repair a disk without them."""
        return self.checker.reported_step in (self.world.scenario.last_step, self.world.stop_step)

    def inject_fault(self):
        world = self.world
        for node in self.random.sample(world.coordinators + world.silos, k=2):
            image = node.get_image().copy()
            if not node.is_coordinator or self.checker.is_complete(image):
                node.backups.append(image.create_crash_image(self.random, is_power_loss=True))
        for node in world.coordinators:
            node.backups = [backup for backup in node.backups if not self._is_fork(backup)]
        self.random.choice(self._faults + ([] if self.is_run_ending else self._disk_faults))()

    def stop_faults(self):
        self._is_stopped = True
        self._triggers.clear()
        self.stop_duplicate()

    def interrupt(self, node, point):
        action = self.random.choice(["kill", "power loss", "pause", "disconnect"])
        if not node.is_running:
            return
        self.world.record_event(f"{action} at {point}", node.name)
        if action == "pause":
            node.process.pause(self._draw_duration())
        elif action == "disconnect":
            connections = list(node.process.connections)
            for connection in self.random.choice([connections, self._choose_some(connections)]):
                connection.abort(is_silent=self.random.random() < 0.5)
        else:
            self.world.crash_node(node, is_power_loss=action == "power loss")

    def interrupt_now(self):
        self.interrupt(self._choose_node(), "a random time")

    def pause_small_silo(self):
        """With TOP_UP_FIELDS this causes a top-up, which a second fault then often interrupts."""
        silos, counters = self.world.silos, self.world.counters
        if (silo := self.random.choice(silos[len(silos) // 2 :])).is_running:
            silo.process.pause(2.0)
        if self.random.random() < 0.5:
            node, count = self._choose_node(), counters["top-up"]
            self._set_interruption(node, "", 0.3)
            self._triggers[node].is_armed = lambda: counters["top-up"] > count

    def interrupt_at_point(self):
        self._set_interruption(self._choose_node(), "", TRIGGER_PROBABILITY)

    def interrupt_at_new_point(self):
        """Late in a run, the new points are those of a recovery, of the export and of the end."""
        node = self._choose_node()
        self._set_interruption(node, "", 0.3)
        self._triggers[node].max_count = 1

    def interrupt_commit(self):
        self._set_interruption(self.random.choice(self.world.coordinators), " transaction ", 0.4)

    def interrupt_silo_before_commit(self):
        """The sum is complete, and the retry may get a plan without that silo."""
        server, silo = (
            self.random.choice(self.world.coordinators),
            self.random.choice(self.world.silos),
        )

        def start_fault(point):
            for node in self.random.choice([[silo], [silo, server]]):
                self.interrupt(node, "a server's payload write")

        self._triggers[server] = Trigger(start_fault, "payloads/", 0.5)

    def interrupt_after_early_release(self):
        """Strike any node at one of its next points, once a silo has an uncommitted sum."""
        node, counters = self._choose_node(), self.world.counters
        count = counters[EARLY_SUM_EVENT]
        self._set_interruption(node, "", 0.5)
        self._triggers[node].is_armed = lambda: counters[EARLY_SUM_EVENT] > count

    def partition_one_way(self):
        world, node = self.world, self._choose_node()
        others = [other for other in world.get_nodes() if other is not node]
        heal_time = world.scheduler.now + self._draw_duration()
        is_outbound = self.random.random() < 0.5
        for other in self.random.choice([others, self._choose_some(others)]):
            link = (node, other) if is_outbound else (other, node)
            world.network.blocked_until[link] = heal_time
            world.record_event("partition", f"{link[0].name} -> {link[1].name} to {heal_time:.3f}")

    def slow_down_link(self):
        connections = list(self._choose_node().process.connections)
        for connection in self.random.sample(connections, k=min(1, len(connections))):
            self._slow_down(connection.process.node, connection.peer.process.node)

    def delay_silo_replay(self):
        """A silo loses one coordinator but not the workers, and then catches up on a slow link."""
        small_silos = [node for node in self.world.silos if node.party_name != SILO_NAMES[0]]
        standbys = [node for node in self.world.silos if node.replica_index]
        silo = self.random.choice(small_silos + standbys)  # Steps can commit without it.

        def is_armed():
            heal_time = max(self.world.network.slow_until.values(), default=0)
            return self.checker.reported_step and heal_time < self.world.scheduler.now

        self._triggers[silo] = Trigger(
            lambda point: self._disconnect_coordinator(silo),
            "receive RecordDelivery",
            0.8,
            is_armed,
        )

    def _disconnect_coordinator(self, silo):
        world = self.world
        server, seconds = self.random.choice(world.coordinators), 0.2 + self._draw_duration()
        world.network.blocked_until[server, silo] = world.scheduler.now + seconds
        for connection in list(silo.process.connections):
            if connection.peer.process.node is server:
                connection.abort(is_silent=False)
        self._slow_down(self.random.choice(world.coordinators), silo, seconds + 1)
        world.record_event("replay delayed", silo.name)

    def corrupt_output(self):
        """Damage a silo's file now, or once it has the final model and the servers still wait."""
        world, node = self.world, self.random.choice(self.world.silos)

        def start_fault(point):
            path = self.random.choice([MODEL_FILE_NAME, RESULT_FILE_NAME])
            content = node.get_image().read_file(path)
            if content and not world.coordinators[0].has_finished and not node.has_acknowledged_end:
                world.crash_node(node)
                node.image.write_file(path, content[:-2] + bytes([content[-2] ^ 1]) + content[-1:])
                world.record_event("corrupt output", f"{node.name} {path}")

        self._triggers[node] = Trigger(
            start_fault, self.random.choice(["receive", "receive Finish"]), 1
        )

    def fill_disk(self):
        node = self.random.choice(self.world.coordinators * 2 + self.world.silos)

        def start_fault(point):
            node.full_until = self.world.scheduler.now + self.random.uniform(0.001, 0.3)

        self._triggers[node] = Trigger(start_fault, "before ", 0.3)

    def damage_server_disk(self):
        if (node := self._choose_redundant_server()) is not None:
            self.world.crash_node(node)
            damage = self.random.choice(["old", "empty", "corrupt"])
            if damage == "corrupt":
                node.image.write_file(DATABASE_PATH, self.random.randbytes(4096))
            else:
                node.image = self.random.choice(node.backups if damage == "old" else [DiskImage()])
                node.image = node.image.copy()
            self.world.record_event(f"{damage} server disk", node.name)
            if self.random.random() < 0.5:
                self._set_interruption(node, "", TRIGGER_PROBABILITY)

    def corrupt_payload(self):
        if (node := self._choose_redundant_server()) is None or not node.is_running:
            return
        digests = read_chain(node.get_image(), is_durable=False).list_required_digests()
        # The peer cannot supply the payloads of a record that it has not received yet.
        peer_image = self.world.coordinators[1 - node.server_index].get_image()
        if digests := [digest for digest in digests if is_payload_durable(peer_image, digest)]:
            node.process.disk.corrupt_file(get_payload_path(self.random.choice(digests)))
            self.world.record_event("corrupt payload", node.name)
            if self.random.random() < 0.5:
                self.world.crash_node(node)

    def corrupt_record(self):
        """Overwrite the stored hash of one record, which follows the record in the database."""
        node, records = self._choose_redundant_server(), self.checker.reported_records
        if node is not None and records:
            self.world.crash_node(node, is_power_loss=True)
            encoded = encode_record(self.random.choice(records))
            row = encoded + hash_encoded_record(encoded)
            content = node.image.read_file(DATABASE_PATH).replace(row, row[:-4] + b"\xff" * 4)
            node.image.write_file(DATABASE_PATH, content, is_database=True)
            self.world.record_event("corrupt record", node.name)

    def damage_silo_disk(self):
        # Without the head of any silo that saw the lost records, nothing can demand a rewind.
        if not self.checker.required_approvers:
            node = self.random.choice(self.world.silos)
            self.world.crash_node(node)
            corrupt = DiskImage()
            for path in node.image.files:
                corrupt.write_file(path, self.random.randbytes(120))
            node.image = self.random.choice([*node.backups, corrupt]).copy()
            self.world.record_event("damaged silo disk", node.name)

    def damage_worker_disk(self):
        node = self.random.choice(self.world.workers)
        self.world.crash_node(node, is_power_loss=True)
        node.image = DiskImage()
        self.world.record_event("empty worker disk", node.name)

    def use_wrong_key(self):
        node = self._choose_redundant_server()
        if node is not None and self.checker.reported_records:
            self.world.crash_node(node)
            if self.random.random() < 0.5:
                node.image = DiskImage()
            self.world.start_node(node, has_wrong_key=True)

    def start_duplicate(self):
        """Start a second copy of a coordinator, and make some nodes reconnect to either copy."""
        world = self.world
        if len(world.coordinators) == 2:
            if (original := self._choose_redundant_server()) is None:
                return
            image = self.random.choice([*original.backups, original.get_image()]).copy()
            names = f"{original.name}-copy", original.party_name
            world.coordinators.append(Node(*names, original.server_index, image=image))
            world.start_node(world.coordinators[2])
        world.record_event(f"duplicate {world.coordinators[2].party_name}")
        for connection in list(self._choose_node().process.connections):
            connection.abort(is_silent=True)

    def start_duplicate_at_decision(self):
        """Pause the orchestrator once it has stored a record, so that a copy may take over."""
        node = self.world.coordinators[0]

        def start_fault(point):
            if not self.is_run_ending:
                self.start_duplicate()
                for connection in list(node.process.connections):
                    connection.abort(is_silent=False)
                node.process.pause(self._draw_duration())

        self._triggers[node] = Trigger(start_fault, "after transaction ", 0.8)

    def stop_duplicate(self):
        coordinators = self.world.coordinators
        if len(coordinators) == 3:
            node = coordinators.pop()
            if self.random.random() < 0.5:
                node, coordinators[node.server_index] = coordinators[node.server_index], node
            self.world.record_event("duplicate stopped", node.name)
            node.has_finished = True
            self.world.crash_node(node)

    def restore_both_servers_twice(self):
        """The second loss follows the last party's approval, before or after the next commit."""
        world, old_table = self.world, self.world.approved_table
        poll_seconds = self.random.choice([0.01, self.random.uniform(0.01, 3)])

        def restore_after_approval():
            if self.is_run_ending or self._is_stopped:
                return
            if old_table in world.run_tables.values():
                world.scheduler.call_later(poll_seconds, restore_after_approval)
            else:
                self.restore_both_servers()

        self.restore_both_servers()
        if self.checker.required_approvers:
            restore_after_approval()

    def restore_both_servers(self):
        world, checker = self.world, self.checker
        table = world.approved_table
        if checker.required_approvers or set(world.run_tables.values()) != {table}:
            return
        restored_hashes = set()
        for node in world.coordinators:
            world.crash_node(node)
            node.image, node.backups = self.random.choice(node.backups).copy(), [DiskImage()]
            restored_hashes.update(read_chain(node.image, is_durable=True).hashes)
        lost_hashes = checker.rewind_to(restored_hashes)
        for node in self.random.choice([world.silos, []]):  # Then only their head files remember.
            world.crash_node(node)

        def has_seen_lost_record(node):
            slot = find_current_slot(node.get_image().read_durable_file(HEAD_FILE_NAME))
            return (
                slot is not None
                and slot.head.record_hash in lost_hashes
                and slot.head.rewind_count == table.rewind_count
            )

        # The servers continue once they have heard from one replica of each silo.
        unaware_names = {n.party_name for n in world.silos if not has_seen_lost_record(n)}
        if witness_names := {node.party_name for node in world.silos} - unaware_names:
            checker.required_approvers |= {*SERVER_NAMES, *witness_names}
        if table.get_rewind_hash() in lost_hashes:
            checker.required_approvers |= {*SERVER_NAMES}
        if table.rewind_count and checker.required_approvers:
            world.record_event("loss after a rewind")
        world.record_event("both servers restored", f"{len(lost_hashes)} records lost")

    def _reach_point(self, process, name):
        """A point is chosen less often the more often it occurs, so rare ones get their faults."""
        node = process.node
        self._point_counts[node, name] += 1
        if len(self.world.coordinators) == 3 and self.is_run_ending:
            self.stop_duplicate()
        trigger = self._triggers.get(node)
        if (
            trigger is not None
            and trigger.pattern in name
            and process.is_alive
            and trigger.is_armed()
        ):
            count = self._point_counts[node, name]
            weight = min(1, (len(self.checker.reported_records) + 1) / count)
            if count <= trigger.max_count and self.random.random() < weight * trigger.probability:
                del self._triggers[node]
                trigger.start_fault(name)

    def _slow_down(self, sender, receiver, min_seconds=0.0):
        end_time = self.world.scheduler.now + min_seconds + self._draw_duration()
        self.world.network.slow_until[sender, receiver] = end_time
        self.world.record_event("slow link", f"{sender.name} -> {receiver.name} to {end_time:.3f}")

    def _set_interruption(self, node, pattern, probability):
        self._triggers[node] = Trigger(
            lambda name: self.interrupt(node, name), pattern, probability
        )

    def _is_fork(self, backup):
        """Whether backup has confirmed a record that both servers lost before its report."""
        chain = read_chain(backup, is_durable=True)
        pairs = zip(
            chain.hashes[: chain.confirmed_count], self.checker.reported_hashes, strict=False
        )
        return any(stored != reported for stored, reported in pairs)

    def _choose_node(self):
        world = self.world
        groups = [world.coordinators, world.workers, world.silos]
        return self.random.choice(self.random.choices(groups, [2, 1, 1])[0])

    def _choose_some(self, items):
        return self.random.sample(items, k=min(len(items), self.random.randint(1, 2)))

    def _draw_duration(self):
        return self.random.uniform(0.01, self.random.choice([0.2, 0.5, 2.5]))

    def _choose_redundant_server(self):
        """Return a server whose disk may be lost because its only peer is complete."""
        node = self.random.choice(self.world.coordinators)
        peers = [n for n in self.world.coordinators if n.server_index != node.server_index]
        is_redundant = len(peers) == 1 and self.checker.is_complete(peers[0].get_image())
        return node if is_redundant and not self.checker.required_approvers else None
