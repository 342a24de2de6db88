"""Three voters on the loopback device, and their faults."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from machines import BINARY, DiskImage, Json, PortReservation, run_shell, wait_until

UNPRIVILEGED_NODE_FAULTS = [
    "kill_node",
    "stop_node",
    "pause_node",
    "kill_all_nodes",
    "empty_disk",
    "old_disk",
]
NETWORK_FAULTS = ["drop_replies", "drop_packets", "isolate_node"]
PRIVILEGED_NODE_FAULTS = [*NETWORK_FAULTS, "cluster_power_loss"]
# Packet filters tell the nodes' connections apart by this group ID plus the node's index.
FIRST_GROUP_ID = 61000


class Cluster:
    """With `has_namespace`, it configures the run's network namespace, and the nodes share an image."""

    def __init__(self, limits: list[str], has_namespace: bool) -> None:
        self.has_namespace = has_namespace
        Path("remote").mkdir()
        self.image = DiskImage("remote") if has_namespace else None
        if has_namespace:
            Path("remote/lost+found").rmdir()
            run_shell("ip link set lo up; nft add table ip faults")
            run_shell("nft 'add chain ip faults output { type filter hook output priority 0; }'")
            run_shell("nft 'add chain ip faults input { type filter hook input priority 0; }'")
        self.reservation = PortReservation()
        self.ports, self.server_ports = self.reservation.ports[:3], self.reservation.ports[3:]
        addresses = ",".join(f"127.0.0.1:{port}" for port in self.ports)
        self.url = f"anabranch://{addresses}"
        run_shell(f"{BINARY} cluster init --data remote --addresses {addresses} --tls")
        os.environ["ANABRANCH_TOKEN"] = Path("remote/admin.token").read_text().strip()
        os.environ["ANABRANCH_CA_FILE"] = str(Path(shutil.copy("remote/ca.pem", ".")).absolute())
        for number in (1, 2, 3):
            path = Path(f"remote/node{number}/config.toml")
            text = f'witness_file = "../../witness{number}"\n{path.read_text()}'
            for key, value in (limit.split("=") for limit in limits):
                text = re.sub(rf"(?m)^{key} = .*\n", "", text)
                text = text.replace("[limits]\n", f"[limits]\n{key} = {value}\n")
            path.write_text(text)
        run_shell("sync -f remote")
        self.processes = [self.spawn_node(index) for index in range(3)]

    def spawn_node(self, index: int) -> subprocess.Popen[bytes]:
        with Path(f"node{index + 1}.log").open("a") as log:
            return subprocess.Popen(
                [BINARY, "server", "--config", f"remote/node{index + 1}/config.toml"],
                stdout=log,
                stderr=log,
                group=FIRST_GROUP_ID + index if self.has_namespace else None,
            )

    def read_log_end(self, index: int) -> str:
        lines = Path(f"node{index + 1}.log").read_text().splitlines()
        return "\n".join([f"The end of node{index + 1}.log:", *lines[-15:]])

    def assert_running(self, indexes: Iterable[int] = range(3)) -> None:
        for index in indexes:
            if (status := self.processes[index].poll()) is not None:
                message = f"node {index + 1} has exited with {status}. {self.read_log_end(index)}"
                raise AssertionError(message)

    def stop_node(self, index: int, signal_number: int = signal.SIGKILL) -> None:
        self.assert_running([index])
        process = self.processes[index]
        process.send_signal(signal_number)
        process.wait(60)

    def kill_nodes(self) -> bool:
        for process in self.processes:
            process.kill()
            process.wait()
        return True

    def cut_power(self) -> None:
        assert self.image
        for process in self.processes:
            process.send_signal(signal.SIGSTOP)
        self.image.discard_unsynced_writes(self.kill_nodes)
        run_shell("rm -f witness?")
        self.processes = [self.spawn_node(index) for index in range(3)]

    def evict_page_cache(self) -> None:
        """Makes the next reads of the nodes' stores miss the page cache, unless those are on tmpfs."""
        with suppress(OSError):
            for path in Path("remote").glob("node?/data/store/segments/*"):
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def read_metrics(self, index: int) -> dict[str, float]:
        log = Path(f"node{index + 1}.log").read_text()
        address = re.findall(r'"monitoring_address":"([^"]+)', log)[-1]
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=1) as reply:
            lines = re.findall(r"(?m)^anabranch_(\w+) (\S+)$", reply.read().decode())
        return {name: float(value) for name, value in lines}

    def list_serving_voters(self) -> list[Json]:
        command = f"{BINARY} --json remote status --url {self.url} --retry-timeout 2s"
        nodes = json.loads(run_shell(command, check=False)).get("nodes", [])
        return [it for it in nodes if it["is_serving"] and it["role"] in ("leader", "follower")]

    def wait_for_all_voters(self) -> None:
        def are_all_serving() -> bool:
            self.assert_running()
            return len(self.list_serving_voters()) == 3

        try:
            wait_until(are_all_serving)
        except TimeoutError as error:
            logs = "\n".join(map(self.read_log_end, range(3)))
            raise TimeoutError(f"only {self.list_serving_voters()} serve.\n{logs}") from error

    def find_leader(self) -> int | None:
        for node in self.list_serving_voters():
            if node["role"] == "leader":
                return self.ports.index(int(node["address"].split(":")[1]))
        return None

    def replace_disk(self, index: int, is_empty: bool, is_reboot: bool) -> None:
        """Gives the node an empty disk, or the one that it had at its previous fault of this kind."""
        data, previous, current = (
            f"remote/node{index + 1}/{name}" for name in ("data", "previous", "current")
        )
        self.wait_for_all_voters()
        self.stop_node(index)
        if is_empty:
            run_shell(f"rm -r {data}")
        elif Path(previous).exists():
            run_shell(f"mv {data} {current}; mv {previous} {data}; mv {current} {previous}")
        else:
            run_shell(f"cp -a {data} {previous}; sync -f remote")
            self.processes[index] = self.spawn_node(index)
            time.sleep(1)
            self.replace_disk(index, is_empty, is_reboot)
            return
        run_shell("sync -f remote")
        if is_reboot:
            Path(f"witness{index + 1}").unlink(missing_ok=True)
        self.processes[index] = self.spawn_node(index)
        # Only one disk at a time may be behind.
        self.wait_for_all_voters()

    def drop_packets(self, fault: str, index: int, duration_s: float) -> None:
        port, group_id = self.ports[index], FIRST_GROUP_ID + index
        node_groups = f"{FIRST_GROUP_ID}-{FIRST_GROUP_ID + 2}"
        rules = {
            "drop_replies": [f"input tcp sport {port}"],
            "drop_packets": ["input numgen random mod 10 < 1"],
            # Clients still reach the node.
            "isolate_node": [
                f"output meta skgid {group_id} tcp sport != {port}",
                f"output meta skgid {node_groups} tcp dport {port}",
            ],
        }
        for rule in rules[fault]:
            run_shell(f"nft 'add rule ip faults {rule} drop'")
        time.sleep(duration_s)
        run_shell("nft flush table ip faults")

    def inject_fault(
        self, fault: str, generator: random.Random, leader_probability: float = 0.7
    ) -> None:
        """Returns when the fault has ended."""
        self.assert_running()
        index = self.find_leader()
        if index is None or generator.random() > leader_probability:
            index = generator.randrange(3)
        duration_s = generator.choice([0.3, 1, 2])
        if fault in NETWORK_FAULTS:
            self.drop_packets(fault, index, duration_s)
        elif fault in ("empty_disk", "old_disk"):
            self.replace_disk(index, fault == "empty_disk", generator.random() < 0.5)
        elif fault == "cluster_power_loss":
            self.cut_power()
        elif fault == "pause_node":
            self.processes[index].send_signal(signal.SIGSTOP)
            time.sleep(duration_s)
            self.processes[index].send_signal(signal.SIGCONT)
        else:
            targets = range(3) if fault == "kill_all_nodes" else [index]
            for target in targets:
                self.stop_node(target, signal.SIGTERM if fault == "stop_node" else signal.SIGKILL)
            time.sleep(duration_s)
            for target in targets:
                self.processes[target] = self.spawn_node(target)
