"""Fault injection. Each schedule enables a random subset of the faults."""

from dataclasses import replace

from duotrain.commit.silo_head import find_current_slot
from simulation.checker import list_required_digests
from simulation.disks import CORRUPT_PAYLOAD, DiskImage
from simulation.runtime import Trigger
from simulation.world import WRONG_STORAGE_KEY, Node, World


class FaultInjector:
    def __init__(self, world: World):
        self.world, self.random = world, world.random
        faults = [
            *[self.interrupt_at_point] * 4,
            self.interrupt_commit,
            self.interrupt_now,
            self.partition_one_way,
            self.fill_disk,
            self.damage_server_disk,
            self.corrupt_payload,
            self.damage_silo_disk,
            self.use_wrong_key,
        ]
        # A stale copy of one server plus a restored peer would be a restore of both servers.
        faults.append(self.random.choice([self.use_duplicate, self.restore_both_servers]))
        self.faults = [fault for fault in faults if self.random.random() < 0.7] or faults

    def inject_fault(self):
        node = self.random.choice(self.world.get_nodes())
        if node.server_index is None or self.world.checker.is_complete(node.image):
            node.backups.append(self.create_backup(node))
        for server in self.world.servers:
            server.backups = [backup for backup in server.backups if not self.is_fork(backup)]
        self.random.choice(self.faults)()

    def is_fork(self, backup):
        """Whether backup has confirmed a record that both servers lost before its report."""
        chain = backup.chains[0]
        pairs = zip(
            chain.entries[: chain.confirmed_count], self.world.checker.reported, strict=False
        )
        return any(entry.record_hash != reported.record_hash for entry, reported in pairs)

    def create_backup(self, node):
        # If the orchestrator loses its copy of a record that the helper failed to fsync, a backup
        # that revives the record is a fork. Forks halt the run by design, so they are left out.
        image = replace(node.image, failed_chain=None) if node.server_index == 1 else node.image
        return image.create_crash_image(self.random, is_power_loss=True)

    def stop_faults(self):
        world = self.world
        world.network.blocked_until.clear()
        for node in world.get_nodes():
            node.full_until, node.process.trigger = 0.0, None
            if node.server_index is not None and node not in world.active_servers:
                node.is_retired = True
                world.crash_node(node)

    def choose_node(self):
        return self.random.choice(self.world.servers * 2 + self.world.silos)

    def interrupt(self, node, point):
        action = self.random.choice(["kill", "power loss", "pause", "disconnect", "cancel"])
        if action in ("kill", "power loss"):
            self.world.crash_node(node, is_power_loss=action == "power loss")
        elif action == "pause":
            node.process.pause(self.random.uniform(0.01, 0.5))
        elif action == "cancel" and node.server_index is not None:
            node.process.schedule(0, node.program.cancel_attempt)
        else:
            action = "disconnect"
            for connection in list(node.process.connections):
                connection.close(is_silent=self.random.random() < 0.5)
        self.world.count_event(f"{action} at {point}", node.name)

    def create_trigger(self, node, max_point_count, point_suffix=""):
        point_count = self.random.randint(1, max_point_count)
        return Trigger(point_count, lambda point: self.interrupt(node, point), point_suffix)

    def interrupt_now(self):
        self.interrupt(self.choose_node(), "a random time")

    def interrupt_at_point(self):
        node = self.choose_node()
        node.process.trigger = self.create_trigger(node, 25)

    def interrupt_commit(self):
        node = self.random.choice(self.world.servers)
        node.process.trigger = self.create_trigger(node, 3, "write_records")

    def partition_one_way(self):
        link = (self.choose_node().name, self.choose_node().name)
        duration_seconds = self.random.uniform(0.05, 0.8)
        self.world.network.blocked_until[link] = self.world.loop.time() + duration_seconds
        self.world.count_event("partition", str(link))

    def fill_disk(self):
        node = self.choose_node()

        def start_fault(point):
            node.full_until = self.world.loop.time() + self.random.uniform(0.001, 0.3)

        node.process.trigger = Trigger(self.random.randint(1, 25), start_fault)

    def choose_redundant_server(self):
        """Return a server whose disk may be lost because every copy of its peer is complete."""
        node = self.random.choice(self.world.servers)
        peers = [other for other in self.world.servers if other.server_index != node.server_index]
        is_redundant = len(peers) == 1 and self.world.checker.is_complete(peers[0].image)
        return node if is_redundant and not self.world.required_approvers else None

    def damage_server_disk(self):
        if (node := self.choose_redundant_server()) is not None:
            self.world.crash_node(node)
            damage = self.random.choice(["old", "empty", "corrupt"])
            if damage == "corrupt":
                node.image.is_chain_corrupt = True
            else:
                node.image = (
                    self.random.choice(node.backups).copy() if damage == "old" else DiskImage()
                )
            self.world.count_event(f"{damage} server disk", node.name)
            if self.random.random() < 0.5:
                self.world.start_node(node, trigger=self.create_trigger(node, 12))

    def corrupt_payload(self):
        if (node := self.choose_redundant_server()) is None:
            return
        digests = list_required_digests(node.image.chains[-1])
        # The peer cannot supply the payloads of a record that it has not received yet.
        peer_image = self.world.get_active_server(1 - node.server_index).image
        if digests := list(filter(peer_image.has_durable_payload, digests)):
            node.image.payloads[self.random.choice(digests)] = CORRUPT_PAYLOAD
            self.world.count_event("corrupt payload", node.name)

    def damage_silo_disk(self):
        # Without the head of any silo that saw the lost records, nothing can demand a rewind.
        node, approvers = self.random.choice(self.world.silos), self.world.required_approvers
        if not approvers or any(silo in approvers for silo in self.world.silos if silo is not node):
            if node in approvers:
                approvers.remove(node)
            self.world.crash_node(node)
            corrupt = DiskImage(slots=[self.random.randbytes(120), b""])
            node.image = self.random.choice([*node.backups, corrupt]).copy()
            self.world.count_event("damaged silo disk", node.name)

    def use_wrong_key(self):
        node = self.choose_redundant_server()
        if node is not None and self.world.checker.reported:
            self.world.crash_node(node)
            if self.random.random() < 0.5:
                node.image = DiskImage()
            self.world.start_node(node, storage_key=WRONG_STORAGE_KEY)

    def use_duplicate(self):
        """Start a second copy of a server, or switch the server's address between its copies."""
        world = self.world
        if len(world.servers) == 2:
            if (original := self.choose_redundant_server()) is None:
                return
            if original.server_index == 1:
                original.image.failed_chain = None  # For the same reason as in create_backup.
            image = self.random.choice([*original.backups, original.image]).copy()
            world.servers.append(Node(f"{original.name}-copy", original.server_index, image))
            world.start_node(world.servers[2])
        server_index = world.servers[2].server_index
        copies = [world.servers[server_index], world.servers[2]]
        copies.remove(world.active_servers[server_index])
        world.active_servers[server_index] = copies[0]
        world.count_event(f"duplicate of server {server_index}", copies[0].name)
        peer = self.random.choice([world.servers[1 - server_index], *world.silos])
        for connection in list(peer.process.connections):
            connection.close(is_silent=True)

    def restore_both_servers(self):
        world, reported = self.world, self.world.checker.reported
        if world.has_restored_both:
            return
        world.has_restored_both = True
        for node in world.servers:
            world.crash_node(node)
            node.image = self.random.choice(node.backups).copy()
            node.backups = [DiskImage()]
        held_hashes = {
            e.record_hash for node in world.servers for e in node.image.chains[0].entries
        }
        world.restored_hashes = held_hashes
        lost_hashes = [item.record_hash for item in reported if item.record_hash not in held_hashes]
        del reported[len(reported) - len(lost_hashes) :]
        for node in world.silos:
            slot = find_current_slot(node.image.read_slots(is_durable=True))
            if slot is not None and slot.head.record_hash in lost_hashes:
                world.required_approvers.append(node)
        if world.required_approvers:
            world.required_approvers += world.servers
        world.count_event("both servers restored", f"{len(lost_hashes)} records lost")
