#!/usr/bin/env python3
"""Lets agents finish a queue of issues by the manual's recipe, through a rekey and leader failures."""

import argparse
import json
import random
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from cluster import Cluster
from history import read_events
from machines import BINARY, Host, Json, Recorder, enter_directory, run_shell, wait_until

MIGRATIONS = [
    """CREATE TABLE issues (id TEXT PRIMARY KEY, number INTEGER NOT NULL UNIQUE, priority INTEGER,
        owner TEXT, is_closed INTEGER NOT NULL DEFAULT 0);
    CREATE INDEX issues_by_owner ON issues (owner, priority, number);
    CREATE TABLE events (issue_id TEXT NOT NULL REFERENCES issues (id), author TEXT);""",
    "ALTER TABLE issues REKEY id FROM (number);",
]
TAKE = """UPDATE issues SET owner = $1
    WHERE id = (SELECT id FROM issues WHERE owner IS NULL ORDER BY priority, number LIMIT 1)
    RETURNING number"""
FIND_UNFINISHED = "SELECT number FROM issues WHERE owner = $1 AND NOT is_closed"
FINISH = """UPDATE issues SET is_closed = 1 WHERE number = $2;
    INSERT INTO events SELECT id, $1 FROM issues WHERE number = $2"""
FINAL_QUERY = """SELECT number, owner, is_closed, group_concat(author) AS authors
    FROM issues LEFT JOIN events ON issue_id = issues.id GROUP BY number ORDER BY number"""
PRIORITY_COUNT = 97


def get_rank(number: int) -> tuple[int, int]:
    return number % PRIORITY_COUNT, number


class QueueAgent:
    def __init__(self, recorder: Recorder, host: Host, name: str, kill_rate: float) -> None:
        self.recorder, self.name, self.kill_rate = recorder, name, kill_rate
        self.directory = f"{host.name}/{name}"
        self.environment = {"HOME": host.home, "ANABRANCH_AUTHOR": name}
        self.random = random.Random(name)
        self.take_count = 0

    def run_command(self, *arguments: str) -> tuple[str, Json]:
        is_killed = self.random.random() < self.kill_rate
        return self.recorder.run_command(
            *("-C", self.directory, *arguments),
            environment=self.environment,
            kill_after_s=0.002 * 100 ** self.random.random() if is_killed else None,
            agent=self.name,
        )

    def finish_issues(self) -> bool:
        """Returns False after any error, and True when the queue is empty."""
        if self.run_command("sync", "--migrate")[0] != "ok":
            return False
        code, output = self.run_command("sql", FIND_UNFINISHED, "--param", self.name)
        while code == "ok":
            for row in output["rows"]:
                parameters = ("--param", self.name, "--param", str(row["number"]))
                if self.run_command("sql", FINISH, *parameters, "--commit", "Finish")[0] != "ok":
                    return False
            begin = self.recorder.get_time()
            options = (
                "--param",
                self.name,
                "--commit",
                "Take",
                "--on-remote",
                "--expect-rows",
                "1",
            )
            code, output = self.run_command("sql", TAKE, *options)
            if code == "ok":
                self.take_count += 1
                self.recorder.record_event(
                    "take", agent=self.name, begin=begin, **output["rows"][0]
                )
        return code == "row_count_mismatch" and self.run_command("sync")[0] == "ok"

    def run_agent(self) -> None:
        for _ in range(1000):
            if self.finish_issues():
                return
        raise RuntimeError(f"{self.name} has failed 1,000 times")


def list_violations(events: list[Json], issue_count: int) -> Iterator[str]:
    yield from (event["message"] for event in events if event["kind"] == "violation")
    final = next(event for event in events if event["kind"] == "final")
    rows = {row["number"]: row for row in final["rows"]}
    expected_order = sorted(range(1, issue_count + 1), key=get_rank)
    if rows.keys() != set(expected_order):
        yield f"rows: {len(rows)} issues are left"
    for row in rows.values():
        if not row["is_closed"] or not row["owner"] or row["authors"] != row["owner"]:
            yield f"finished once: {row}"
    if final["take_order"] != expected_order:
        yield "order: the feed does not assign each issue once and by priority"
    takes = sorted(
        (it for it in events if it["kind"] == "take"), key=lambda it: get_rank(it["number"])
    )
    if len({take["number"] for take in takes}) != len(takes):
        yield "taken once: two commands returned the same issue"
    latest_begin = 0.0
    for take in takes:
        if rows[take["number"]]["owner"] != take["agent"]:
            yield f"owner: {take} has the row {rows[take['number']]}"
        if take["time"] < latest_begin:
            yield f"real time: {take} ended before the take of a more urgent issue began"
        latest_begin = max(latest_begin, take["begin"])
    if len(set(final["roots"])) != 1:
        yield f"convergence: the roots are {Counter(final['roots'])}"


def list_undetected_corruptions(events: list[Json], issue_count: int) -> Iterator[str]:
    """Tests `list_violations` with one corrupted copy of the record for each of its checks."""
    final = next(event for event in events if event["kind"] == "final")
    takes = [event for event in events if event["kind"] == "take"]
    first_row, *other_rows = final["rows"]
    records = {
        "finished once": [{**final, "rows": [{**first_row, "authors": "a,a"}, *other_rows]}],
        "order": [{**final, "take_order": final["take_order"][::-1]}],
        "taken once": [final, takes[0], takes[0]],
        "owner": [final, {**takes[0], "agent": "other"}],
        "real time": [final, takes[0], {**takes[-1], "time": 0}],
        "convergence": [{**final, "roots": ["a", "b"]}],
    }
    for name, record in records.items():
        if not any(
            violation.startswith(name) for violation in list_violations(record, issue_count)
        ):
            yield f"the check {name} misses a corrupted record"


def run_queue(options: argparse.Namespace, cluster: Cluster, hosts: list[Host]) -> None:
    recorder, url = Recorder(), f"{cluster.url}/queue"
    Path("migrations").mkdir()

    def apply_migration(version: int) -> None:
        Path(f"migrations/{version:04}_step.sql").write_text(MIGRATIONS[version - 1])
        recorder.run_as_admin("admin", "migrate", "--from", "migrations", "--priority", "normal")

    cluster.wait_for_all_voters()
    recorder.run_as_admin(".", "init", "admin")
    apply_migration(1)
    seed = f"""WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {options.issues})
        INSERT INTO issues (id, number, priority) SELECT 'i' || i, i, i % {PRIORITY_COUNT} FROM s"""
    recorder.run_as_admin("admin", "sql", seed, "--commit", "Seed")
    recorder.run_as_admin("admin", "remote", "add", "origin", url)
    recorder.run_as_admin("admin", "push")
    agents = []
    for index in range(options.agents):
        host = hosts[index % len(hosts)]
        agent = QueueAgent(recorder, host, f"agent{index}", options.kill_rate)
        kind = ["--lazy"] if index < options.lazy_clones else ["--store", host.store]
        code, output = recorder.run_command(
            "clone", url, agent.directory, *kind, environment=agent.environment
        )
        assert code == "ok", output
        agents.append(agent)
    threads = [recorder.start_thread(agent.run_agent) for agent in agents]

    def wait_for_progress(fraction: float) -> None:
        wait_until(lambda: sum(it.take_count for it in agents) > fraction * options.issues, 900)

    def inject_leader_faults() -> None:
        for fraction, fault in ((0.15, "pause_node"), (0.3, "kill_node"), (0.7, "kill_node")):
            wait_for_progress(fraction)
            cluster.wait_for_all_voters()
            cluster.inject_fault(fault, random.Random(0), leader_probability=1)
            recorder.record_event("fault", fault=fault)

    threads.append(recorder.start_thread(inject_leader_faults))
    wait_for_progress(0.3)
    apply_migration(2)
    recorder.run_as_admin("admin", "push", "--upgrade")
    recorder.record_event("switch", take_count=sum(it.take_count for it in agents))
    for thread in threads:
        thread.join()
    recorder.run_as_admin(".", "clone", url, "final")
    roots = [recorder.run_as_admin("final", "verify")["root_hash"]]
    for agent in agents:
        agent.kill_rate = 0
        agent.run_command("sync", "--migrate")
        roots.append(agent.run_command("status")[1].get("root_hash"))
    commit_count = recorder.run_as_admin("final", "status")["commit_count"]
    feed = run_shell(f"timeout 120 {BINARY} -C final watch --since start -n {commit_count}")
    # The feed has the keys of the version at which the remote accepted each commit.
    keys = recorder.run_as_admin("final", "sql", "SELECT id, number FROM issues")["rows"]
    numbers = {key: row["number"] for row in keys for key in (row["id"], f"i{row['number']}")}
    take_order = [
        numbers[change["key"]["id"]]
        for line in feed.splitlines()
        for change in json.loads(line)["changes"]
        if change["kind"] == "update" and "owner" in change["after"]
    ]
    rows = recorder.run_as_admin("final", "sql", FINAL_QUERY)["rows"]
    recorder.record_event("final", rows=rows, roots=roots, take_order=take_order)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--agents", type=int, default=200)
    parser.add_argument("--issues", type=int, default=20000)
    parser.add_argument("--hosts", type=int, default=6)
    parser.add_argument("--lazy-clones", type=int, default=40, help="how many agents are lazy")
    parser.add_argument("--kill-rate", type=float, default=0.02, help="of all commands")
    options = parser.parse_args()
    enter_directory(options.directory)
    hosts = [Host(f"host{index}", has_image=False) for index in range(options.hosts)]
    cluster = Cluster([], has_namespace=False)
    try:
        run_queue(options, cluster, hosts)
    finally:
        for host in hosts:
            host.kill_processes()
        cluster.kill_nodes()
    events = read_events(Path.cwd())
    print("events", dict(Counter(event["kind"] for event in events)))
    print("codes", dict(Counter(event["code"] for event in events if "code" in event)))
    print(*(event for event in events if event["kind"] in ("fault", "switch")), sep="\n")
    violations = list(list_violations(events, options.issues))
    violations += list_undetected_corruptions(events, options.issues)
    for violation in violations[:20]:
        print("VIOLATION", violation[:900])
    print("violation count", len(violations))
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
