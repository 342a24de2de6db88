#!/usr/bin/env python3
"""Runs agents through rollouts while hosts and nodes fail, and checks the record. See README.md."""

import argparse
import os
import random
import signal
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from functools import partial
from pathlib import Path

from check_record import check_run
from clone_agents import AGENT_KINDS, Agent
from cluster import PRIVILEGED_NODE_FAULTS, UNPRIVILEGED_NODE_FAULTS, Cluster
from machines import Host, Json, Recorder, enter_directory, run_shell, send_signal, wait_until
from schema import FINAL_QUERIES, MIGRATIONS, SEED_ROWS, render_migration
from watchers import FollowingServer, Watcher

UNPRIVILEGED_HOST_FAULTS = [
    "kill_background",
    "pause_background",
    "kill_host",
    "restore_store",
    "delete_caches",
]
HOST_FAULTS = [*UNPRIVILEGED_HOST_FAULTS, "power_loss", "full_disk"]
NODE_FAULTS = UNPRIVILEGED_NODE_FAULTS + PRIVILEGED_NODE_FAULTS
PUSH_METRICS = ["deferred_pushes_total", "rehearsal_seconds_count", "preparation_seconds_count"]


class Run:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.recorder = Recorder()
        self.recorder.record_event("options", node_limits=options.node_limit)
        is_privileged = not options.unprivileged
        self.hosts = [Host(f"host{index}", is_privileged) for index in range(options.hosts)]
        self.admin_host = Host("admin", has_image=False)
        self.cluster = Cluster(options.node_limit, is_privileged)
        self.is_over = threading.Event()
        self.urls = [f"{self.cluster.url}/{name}" for name in ("first", "second")]
        self.agents: list[Agent] = []
        self.watchers: list[Watcher] = []
        self.servers: list[FollowingServer] = []

    def create_clones(self) -> None:
        self.cluster.wait_for_all_voters()
        Path("migrations").mkdir()
        self.write_migration(1)
        for index, url in enumerate(self.urls):
            self.recorder.run_as_admin(".", "init", f"admin{index}")
            self.run_as_admin(index, "migrate", "--from", "migrations")
            self.run_as_admin(index, "sql", SEED_ROWS, "--commit", f"seed {index}")
            self.run_as_admin(index, "remote", "add", "origin", url)
            self.run_as_admin(index, "push")
        counts = {kind: getattr(self.options, f"{kind}_clones") for kind in AGENT_KINDS}
        for index, kind in enumerate(Counter(counts).elements()):
            host, url = self.hosts[index % len(self.hosts)], self.urls[index % 5 == 4]
            self.agents.append(Agent(self.recorder, host, index, url, kind, self.options))
        for index in range(3):
            is_lazy = index == 1 and any(agent.is_lazy for agent in self.agents)
            url = self.urls[index == 2]
            self.watchers.append(Watcher(self.recorder, f"watcher{index}", url, is_lazy))
        for index in range(self.options.servers):
            name, port = f"server{index}", self.cluster.server_ports[index]
            self.servers.append(
                FollowingServer(self.recorder, name, self.urls[0], port, index % 2 == 0)
            )

    def write_migration(self, version: int, text: str = "") -> None:
        text = text or render_migration(version, self.options.totals_version)
        Path(f"migrations/{version:04}_step.sql").write_text(text)

    def run_as_admin(self, index: int, *arguments: str) -> Json:
        return self.recorder.run_as_admin(f"admin{index}", *arguments, home=self.admin_host.home)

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
            if generator.random() < 0.4:
                self.run_as_admin(0, "push", "--upgrade", "--stage")
                time.sleep(generator.uniform(0, 3))
            self.run_as_admin(0, "push", "--upgrade")
            self.recorder.record_event("switch", url=self.urls[0], version=version)

    def record_mismatches(self, host: Host) -> None:
        """Records the files that a store leaves when it replaces rows that it has computed wrongly."""
        for path in run_shell(f"find {host.name} -name '*mismatch*'", check=False).splitlines():
            self.recorder.record_event("mismatch", path=path)

    def inject_host_fault(self, fault: str, host: Host, generator: random.Random) -> None:
        # The fault may remove such a file.
        self.record_mismatches(host)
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
        elif fault == "delete_caches":
            run_shell(f"rm -rf {host.name}/*/.anabranch/cache", check=False)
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
        elif fault == "restore_store" and Path(host.store).exists():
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

    def record_leader_metrics(self) -> None:
        """Records which paths the pushes have taken since the leader's start."""
        with suppress(OSError):
            if (index := self.cluster.find_leader()) is not None:
                process_id, metrics = (
                    self.cluster.processes[index].pid,
                    self.cluster.read_metrics(index),
                )
                counts = {name: metrics.get(name, 0) for name in PUSH_METRICS}
                self.recorder.record_event("metrics", process_id=process_id, counts=counts)

    def evict_page_cache(self) -> None:
        while self.options.cold_disk and not self.is_over.wait(0.05):
            self.cluster.evict_page_cache()

    def inject_faults(self, faults: list[str], mean_gap_s: float) -> None:
        generator = random.Random(f"{self.options.seed} {faults}")
        while faults and not self.is_over.wait(generator.uniform(0, 2 * mean_gap_s)):
            fault, host = generator.choice(faults), generator.choice(self.hosts)
            begin = self.recorder.get_time()
            if fault in HOST_FAULTS:
                with host.fault_lock:
                    self.inject_host_fault(fault, host, generator)
            else:
                self.record_leader_metrics()
                self.cluster.inject_fault(fault, generator)
            self.recorder.record_event(
                "fault", fault=fault, begin=begin, host=fault in HOST_FAULTS and host.name
            )

    def run_agent(self, agent: Agent) -> None:
        while not self.is_over.wait(agent.random.uniform(0, 2 * self.options.pause)):
            agent.run_step()

    def record_final_rows(self, clone: str, url: str) -> None:
        run_once = partial(self.recorder.run_as_admin, home=self.admin_host.home, attempt_count=1)
        run_once(".", "clone", url, clone)
        agents = [agent for agent in self.agents if agent.url == url]
        outputs = [agent.run_command("verify")[1] for agent in agents]
        outputs.append(run_once(clone, "verify"))
        commits = run_once(clone, "log")["commits"]
        commit_ids = {commit["id"] for commit in commits}
        watchers = [watcher for watcher in self.watchers if watcher.url == url]
        with suppress(TimeoutError):  # The checker lists what a watcher lacks.
            wait_until(lambda: all(commit_ids <= watcher.commit_ids for watcher in watchers))
        self.recorder.record_event(
            "final",
            url=url,
            tables={
                table: run_once(clone, "sql", query)["rows"]
                for table, query in FINAL_QUERIES.items()
            },
            commits=commits,
            roots=[output.get("root_hash") for output in outputs],
        )

    def record_final_state(self) -> None:
        for agent in self.agents * 2:
            agent.is_finishing = True
            if not any(agent.sync_clone() == "ok" for _ in range(6)):
                self.recorder.record_event(
                    "violation", message=f"{agent.name} cannot sync after the faults"
                )
        self.run_as_admin(0, "sync")
        operations = {
            row["id"] for row in self.run_as_admin(0, "sql", "SELECT id FROM ledger")["rows"]
        }
        wait_until(lambda: all(server.operations == operations for server in self.servers))
        for index, url in enumerate(self.urls):
            self.record_final_rows(f"final{index}", url)
        for host in self.hosts:
            self.record_mismatches(host)

    def run_workload(self) -> None:
        start_thread, faults = self.recorder.start_thread, self.options.faults.split(",")
        for watcher in self.watchers:
            start_thread(watcher.follow_feed, random.Random(f"{self.options.seed} {watcher.name}"))
        for server in self.servers:
            start_thread(server.observe_rows)
        threads = [start_thread(self.run_agent, agent) for agent in self.agents]
        threads += [
            start_thread(self.run_rollouts),
            start_thread(self.evict_page_cache),
            start_thread(self.inject_faults, [it for it in faults if it in HOST_FAULTS], 2),
            start_thread(self.inject_faults, [it for it in faults if it in NODE_FAULTS], 3),
        ]
        time.sleep(self.options.seconds)
        self.is_over.set()
        deadline = time.monotonic() + 150
        for thread in threads:
            thread.join(max(0, deadline - time.monotonic()))
        if any(thread.is_alive() for thread in threads):
            self.recorder.record_event("violation", message="a step runs 150 s after the faults")
        self.cluster.assert_running()
        self.record_final_state()

    def stop_processes(self) -> None:
        self.is_over.set()
        for watcher in self.watchers:
            watcher.stop_watching()
        for server in self.servers:
            server.stop_serving()
        for host in (*self.hosts, self.admin_host):
            host.kill_processes()
        self.cluster.kill_nodes()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=100)
    parser.add_argument("--hosts", type=int, default=2)
    for kind, (count, description) in AGENT_KINDS.items():
        parser.add_argument(f"--{kind}-clones", type=int, default=count, help=description)
    parser.add_argument(
        "--totals-version",
        type=int,
        default=3,
        choices=range(2, len(MIGRATIONS) + 1),
        help="the version whose migration counts all events, and is computed again for each late commit",
    )
    parser.add_argument(
        "--pause", type=float, default=0.15, help="mean pause between an agent's steps, in seconds"
    )
    parser.add_argument(
        "--late-weight",
        type=float,
        default=1,
        help="of a push from a new clone at an older version, beside 110 of other steps",
    )
    parser.add_argument("--servers", type=int, default=0, help="of `serve --follow`; needs psql")
    parser.add_argument("--faults", help="comma-separated names; by default all that can run")
    parser.add_argument("--node-limit", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument(
        "--cold-disk",
        action="store_true",
        help="keep evicting the nodes' stores from the page cache",
    )
    parser.add_argument(
        "--unprivileged",
        action="store_true",
        help="use no namespaces and no disk images, and omit the faults that need them",
    )
    options = parser.parse_args()
    if options.faults is None:
        unprivileged_faults = UNPRIVILEGED_HOST_FAULTS + UNPRIVILEGED_NODE_FAULTS
        faults = unprivileged_faults if options.unprivileged else HOST_FAULTS + NODE_FAULTS
        options.faults = ",".join(faults)
    if os.getppid() > 1 and not options.unprivileged:
        parser.error("the run must have its own namespaces, or --unprivileged; see README.md")
    enter_directory(options.directory)
    run = Run(options)
    try:
        run.create_clones()
        run.run_workload()
    finally:
        run.stop_processes()
    return check_run(Path.cwd())


if __name__ == "__main__":
    sys.exit(main())
