#!/usr/bin/env python3
"""Runs agents through rollouts while hosts and nodes fail, and checks the record. See README.md."""

import argparse
import os
import random
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path

from check_record import check_run
from clone_agents import MIGRATIONS, SEED_ROWS, Agent
from machines import Cluster, Host, Json, Recorder, run_shell, send_signal, wait_until

HOST_FAULTS = [
    "kill_background",
    "pause_background",
    "kill_host",
    "power_loss",
    "full_disk",
    "restore_store",
]
NODE_FAULTS = [
    "kill_node",
    "stop_node",
    "pause_node",
    "drop_replies",
    "drop_packets",
    "kill_all_nodes",
]


class Run:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.recorder = Recorder()
        self.cluster = Cluster()
        self.hosts = [Host(f"host{index}") for index in range(options.hosts)]
        self.is_over = threading.Event()
        self.urls = [f"{self.cluster.url}/{name}" for name in ("first", "second")]
        Path("migrations").mkdir()
        self.write_migration(1)
        for index, url in enumerate(self.urls):
            self.recorder.run_command("init", f"admin{index}")
            self.run_as_admin(index, "migrate", "--from", "migrations")
            self.run_as_admin(index, "sql", SEED_ROWS, "--commit", f"seed {index}")
            self.run_as_admin(index, "remote", "add", "origin", url)
            self.run_as_admin(index, "push")
        self.agents = [
            Agent(
                self.recorder,
                self.hosts[index % options.hosts],
                index,
                self.urls[index % 5 == 4],
                options.seed,
                index < options.lazy_clones,
            )
            for index in range(options.agents)
        ]

    def write_migration(self, version: int, text: str = "") -> None:
        Path(f"migrations/{version:04}_step.sql").write_text(text or MIGRATIONS[version - 1])

    def run_as_admin(self, index: int, *arguments: str) -> Json:
        for _ in range(30):
            code, output = self.recorder.run_command("-C", f"admin{index}", *arguments)
            if code != "unavailable":
                break
        assert code == "ok", (arguments, output)
        return output

    def run_rollouts(self) -> None:
        generator = random.Random(self.options.seed)
        for version in range(2, len(MIGRATIONS) + 1):
            if self.is_over.wait(self.options.seconds / (len(MIGRATIONS) + 3)):
                return
            self.run_as_admin(0, "sync")
            if generator.random() < 0.4:
                self.write_migration(version, "UPDATE events SET operation = operation - 1000000;")
                self.run_as_admin(0, "migrate", "--from", "migrations", "--priority", "normal")
                self.run_as_admin(0, "push", "--upgrade", "--stage")
                time.sleep(generator.uniform(0, 2))
                self.run_as_admin(0, "remote", "cancel-upgrade")
                self.run_as_admin(0, "migrate", "abort")
            self.write_migration(version)
            self.run_as_admin(0, "migrate", "--from", "migrations", "--priority", "normal")
            self.run_as_admin(0, "push", "--upgrade")
            self.recorder.record_event("switch", url=self.urls[0], version=version)

    def inject_host_fault(self, fault: str, host: Host, generator: random.Random) -> None:
        if fault in ("kill_background", "pause_background"):
            for _ in range(4):
                process_ids = list(host.list_background_processes())
                targets = generator.sample(process_ids, generator.randint(0, len(process_ids)))
                send_signal(
                    targets, signal.SIGKILL if fault == "kill_background" else signal.SIGSTOP
                )
                time.sleep(generator.choice([0.2, 0.55, 1.2]))
                send_signal(targets, signal.SIGCONT)
                time.sleep(0.2)
        elif fault == "kill_host":
            send_signal(list(host.list_processes()), signal.SIGKILL)
        elif fault == "power_loss":
            host.cut_power()
        elif fault == "full_disk":
            free_bytes = int(run_shell(f"df -B1 --output=avail {host.name} | tail -1"))
            run_shell(
                f"fallocate -l {free_bytes - generator.choice([0, 100_000, 2_000_000])} {host.name}/filler",
                check=False,
            )
            time.sleep(generator.uniform(1, 4))
            run_shell(f"rm -f {host.name}/filler; sync -f {host.name}")
        elif fault == "restore_store":
            with host.exclude_steps():
                wait_until(lambda: not host.step_count, 200)
                if Path(f"{host.name}-store").exists():
                    run_shell(
                        f"mv {host.store} {host.store}-old; mv {host.name}-store {host.store}"
                    )
                    run_shell(f"rm -rf {host.store}-old; sync -f {host.name}", check=False)
                else:
                    wait_until(host.kill_processes)
                    run_shell(f"cp -a {host.store} {host.name}-store")

    def inject_node_fault(self, fault: str, generator: random.Random) -> None:
        leader = self.cluster.find_leader()
        index = (
            leader if leader is not None and generator.random() < 0.7 else generator.randrange(3)
        )
        processes, duration_s = self.cluster.processes, generator.choice([0.3, 1, 2])
        if fault in ("kill_node", "stop_node", "kill_all_nodes"):
            targets = range(3) if fault == "kill_all_nodes" else [index]
            for target in targets:
                assert processes[target].poll() is None, f"node {target + 1} has exited"
                processes[target].send_signal(
                    signal.SIGTERM if fault == "stop_node" else signal.SIGKILL
                )
                processes[target].wait(60)
            time.sleep(duration_s)
            for target in targets:
                processes[target] = self.cluster.spawn_node(target)
        elif fault == "pause_node":
            processes[index].send_signal(signal.SIGSTOP)
            time.sleep(duration_s)
            processes[index].send_signal(signal.SIGCONT)
        else:
            rule = (
                f"tcp sport {self.cluster.ports[index]}"
                if fault == "drop_replies"
                else "numgen random mod 10 '<' 1"
            )
            run_shell(
                f"nft add rule ip faults input {rule} drop; sleep {duration_s}; nft flush chain ip faults input"
            )

    def inject_faults(self, faults: list[str], mean_gap_s: float) -> None:
        generator = random.Random(f"{self.options.seed} {faults}")
        while faults and not self.is_over.wait(generator.uniform(0, 2 * mean_gap_s)):
            fault, host = generator.choice(faults), generator.choice(self.hosts)
            begin = self.recorder.get_time()
            if fault in HOST_FAULTS:
                with host.fault_lock:
                    self.inject_host_fault(fault, host, generator)
            else:
                self.inject_node_fault(fault, generator)
            self.recorder.record_event(
                "fault", fault=fault, begin=begin, host=fault in HOST_FAULTS and host.name
            )

    def run_agent(self, agent: Agent) -> None:
        while not self.is_over.wait(agent.random.uniform(0, 2 * self.options.pause)):
            agent.run_step()

    def start_thread(self, function: Callable[..., None], *arguments: object) -> threading.Thread:
        def run_function() -> None:
            try:
                function(*arguments)
            except Exception:  # noqa: BLE001 (the checker reports it)
                self.recorder.record_event("violation", message=traceback.format_exc())

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        return thread

    def record_final_state(self) -> None:
        for agent in self.agents * 2:
            agent.is_finishing = True
            if not any(agent.sync_clone() == "ok" for _ in range(6)):
                self.recorder.record_event(
                    "violation", message=f"{agent.name} cannot sync after the faults"
                )
        for index, url in enumerate(self.urls):
            clone = f"final{index}"
            self.recorder.run_command("clone", url, clone)
            query = "SELECT id, ticket, cell, previous FROM ledger"
            agents = [agent for agent in self.agents if agent.url == url]
            outputs = [
                agent.run_command("status" if agent.is_lazy else "verify")[1] for agent in agents
            ]
            outputs.append(self.recorder.run_command("-C", clone, "verify")[1])
            self.recorder.record_event(
                "final",
                url=url,
                rows=self.recorder.run_command("-C", clone, "sql", query)[1]["rows"],
                commits=self.recorder.run_command("-C", clone, "log")[1]["commits"],
                roots=[output.get("root_hash") for output in outputs],
            )

    def run_workload(self) -> None:
        faults = self.options.faults.split(",")
        threads = [self.start_thread(self.run_agent, agent) for agent in self.agents]
        threads += [
            self.start_thread(self.run_rollouts),
            self.start_thread(
                self.inject_faults, [fault for fault in faults if fault in HOST_FAULTS], 2
            ),
            self.start_thread(
                self.inject_faults, [fault for fault in faults if fault in NODE_FAULTS], 4
            ),
        ]
        time.sleep(self.options.seconds)
        self.is_over.set()
        deadline = time.monotonic() + 150
        for thread in threads:
            thread.join(max(0, deadline - time.monotonic()))
        self.record_final_state()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=100)
    parser.add_argument("--hosts", type=int, default=2)
    parser.add_argument("--agents", type=int, default=10)
    parser.add_argument("--lazy-clones", type=int, default=0)
    parser.add_argument(
        "--pause", type=float, default=0.15, help="mean pause between an agent's steps, in seconds"
    )
    parser.add_argument("--faults", default=",".join(HOST_FAULTS + NODE_FAULTS))
    options = parser.parse_args()
    if os.getppid() > 1:
        parser.error("the run must have its own namespaces; see README.md")
    options.directory.mkdir(parents=True)
    os.chdir(options.directory)
    os.environ.update(HOME=str(Path.cwd()), TMPDIR=str(Path.cwd()), RAYON_NUM_THREADS="2")
    Run(options).run_workload()
    return check_run(Path.cwd())


if __name__ == "__main__":
    sys.exit(main())
