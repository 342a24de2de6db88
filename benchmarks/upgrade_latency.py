"""Times a host's syncs while the rekey is built, and then the upgrade of each kind of clone.

The node and the administrator run on one half of the allowed cores, and the host on the other.
The binaries `anabranch` and `fleet` are taken from --binaries. Every answer is checked at the end.
"""

import argparse
import json
import os
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

SYNC_INTERVAL_SECONDS = 0.05
LATE_COMMIT_COUNT = 100
# The clones that stay at version 1. A conflict is with a commit before or after the switch.
CASES = ["clean", "pending", "conflict_before", "conflict_after", "conflict_before_in_one_command"]
SKIPPING_CASES = ["skips_pending", "skips_conflict_before", "skips_conflict_after"]


class Benchmark:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        cores = sorted(os.sched_getaffinity(0))
        self.remote_cores, self.host_cores = cores[: len(cores) // 2], cores[len(cores) // 2 :]
        self.arguments, self.directory = arguments, directory
        self.environment = {**os.environ, "ANABRANCH_AUTHOR": "benchmark"}
        self.issues: dict[str, str] = {}
        self.event_count, self.is_rekeyed, self.url = 0, False, ""

    def run(self, cores: list[int], program: str, *words: object, text: str = "") -> str:
        os.sched_setaffinity(0, cores)
        command = [self.arguments.binaries / program, *map(str, words)]
        result = subprocess.run(
            command,
            input=text,
            capture_output=True,
            text=True,
            cwd=self.directory,
            env=self.environment,
            check=False,
        )
        assert result.returncode == 0, (command, result.stdout, result.stderr)
        return result.stdout

    def run_clone(self, name: str, *words: object, text: str = "") -> Any:
        cores = self.remote_cores if name in ("writer", "late") else self.host_cores
        return json.loads(self.run(cores, "anabranch", "-C", name, "--json", *words, text=text))

    def start_remote(self) -> None:
        words = ["cluster", "up", "--data", "cluster", "--nodes", 1, "--json"]
        if self.arguments.base_port:
            words += ["--base-port", self.arguments.base_port]
        cluster = json.loads(self.run(self.remote_cores, "anabranch", *words))
        self.environment["ANABRANCH_TOKEN"] = cluster["token"]
        url, size = cluster["url"].rstrip("/") + "/tracker", ["--rows", self.arguments.rows]
        self.url = url
        self.run(self.remote_cores, "fleet", "load", "--url", url, *size, "--work-directory", ".")
        self.run(self.remote_cores, "fleet", "generate", "--rows", 60_000, "generated")
        for name in ("writer", "late"):
            self.run(self.remote_cores, "anabranch", "clone", url, name, "--store", "other-store")
        names = ["agent", *CASES, *SKIPPING_CASES]
        for name in names:
            self.run(self.host_cores, "anabranch", "clone", url, name, "--store", "store")
        query = f"SELECT id FROM issues LIMIT {len(names)}"
        rows = self.run_clone("agent", "sql", query)["rows"]
        self.issues = {name: row["id"] for name, row in zip(names, rows, strict=True)}

    def format_edit(self, issue: str, title: str) -> str:
        """Returns statements that change `issue`, an SQL expression, and add an event."""
        self.event_count += 1
        columns = "issue_id, kind, actor, new_value, created_at"
        values = f"{issue}, 'benchmark', 'agent', '{self.event_count}', CURRENT_TIMESTAMP"
        if not self.is_rekeyed:
            columns, values = f"id, {columns}", f"hex(randomblob(8)), {values}"
        return (
            f"UPDATE issues SET title = '{title}' WHERE id = {issue};"
            f"INSERT INTO events ({columns}) VALUES ({values});"
        )

    def push_backlog(self, name: str, commit_count: int, first_offset: int) -> None:
        query = f"SELECT id FROM issues WHERE id > '{max(self.issues.values())}' ORDER BY id"
        issues = [row["id"] for row in self.run_clone(name, "sql", query)["rows"]]
        selected = issues[first_offset :: max(2, len(issues) // (commit_count + 1) // 2 * 2)]
        script = "".join(
            self.format_edit(f"'{issue}'", name) + "SELECT anabranch_commit('Edit an issue');"
            for issue in selected[:commit_count]
        )
        self.run_clone(name, "sql", text=script)

    def write_title(self, name: str, case: str, title: str) -> None:
        edit = self.format_edit(f"'{self.issues[case]}'", title)
        self.run_clone(name, "sql", edit, "--commit", f"Set the title to {title}")

    def measure_syncs(self, name: str, run: Callable[[], object]) -> None:
        thread, start = threading.Thread(target=run), time.monotonic()
        samples: list[float] = []
        thread.start()
        while thread.is_alive():
            self.write_title("agent", "agent", str(len(samples)))
            time.sleep(SYNC_INTERVAL_SECONDS)
            sync_start = time.monotonic()
            try:
                self.run_clone("agent", "sync")
            except AssertionError:
                # The remote has switched.
                thread.join(5)
                assert not thread.is_alive()
                break
            samples.append(time.monotonic() - sync_start)
        samples.sort()
        percentiles = [samples[len(samples) * it // 100] * 1000 for it in (50, 90, 99)]
        print(
            f"Sync {name}: p50 / p90 / p99 {' / '.join(f'{it:.1f}' for it in percentiles)} ms, "
            f"{len(samples)} samples in {time.monotonic() - start:.1f} s",
            flush=True,
        )

    def measure_upgrade(self, case: str) -> None:
        start, policy = time.monotonic(), ["--on-conflict", "ours"]
        if case.endswith("in_one_command"):
            policy.append("--migrate")
        else:
            self.run_clone(case, "migrate")
        middle = time.monotonic()
        report = self.run_clone(case, "sync", *policy)
        end = time.monotonic()
        assert report["resolved_conflict_count"] == ("conflict" in case), report
        kib = sum(it.stat().st_blocks for it in (self.directory / case).rglob("*")) // 2
        print(
            f"Upgrade, {case}: {(end - start) * 1000:.0f} ms, of which "
            f"{(middle - start) * 1000:.0f} in migrate; the clone takes {kib} KiB",
            flush=True,
        )

    def run_rollout(self) -> None:
        cases, backlog = CASES + SKIPPING_CASES, self.arguments.backlog
        for case in cases[1:]:
            self.write_title(case, case, "ours")
            if "before" in case:
                self.write_title("writer", case, "theirs")
        self.push_backlog("writer", backlog, 0)
        self.run_clone("writer", "sync")
        self.run_clone("late", "pull")
        self.push_backlog("late", LATE_COMMIT_COUNT, 1)
        self.run_clone("writer", "migrate", "--from", "generated/migrations", "--to", 2)
        self.measure_syncs("without a build", lambda: time.sleep(8))
        self.measure_syncs(
            "during the build", lambda: self.run_clone("writer", "push", "--upgrade")
        )
        if not backlog:
            return
        for name in ("late", "agent"):
            self.run_clone(name, "sync", "--migrate")
        self.is_rekeyed = True
        for case in cases:
            if "after" in case:
                self.write_title("writer", case, "theirs")
        self.push_backlog("writer", backlog, 0)
        self.run_clone("writer", "sync")
        time.sleep(5)
        for case in CASES:
            self.measure_upgrade(case)
        self.run_clone("writer", "migrate", "--from", "generated/migrations")
        self.run_clone("writer", "push", "--upgrade")
        self.push_backlog("writer", backlog, 0)
        self.run_clone("writer", "sync")
        time.sleep(5)
        for case in SKIPPING_CASES:
            self.measure_upgrade(case)
        self.run_clone("writer", "pull")
        query = (
            "SELECT (SELECT count(*) FROM issues WHERE title = 'ours') AS ours, "
            "(SELECT count(*) FROM events WHERE kind = 'benchmark') AS events"
        )
        for name in ("writer", SKIPPING_CASES[-1]):
            rows = self.run_clone(name, "sql", query)["rows"]
            assert rows == [{"ours": len(cases) - 1, "events": self.event_count}], rows


def add_common_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--binaries", type=Path, default=Path("target/release"))
    parser.add_argument("--rows", type=int, default=6_000_000)
    parser.add_argument("--base-port", type=int)


@contextmanager
def start_benchmark(arguments: argparse.Namespace) -> Iterator[Benchmark]:
    """Starts a remote with its clones in a temporary directory."""
    arguments.binaries = arguments.binaries.resolve()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        benchmark = Benchmark(arguments, Path(directory))
        benchmark.environment["XDG_CONFIG_HOME"] = directory
        try:
            benchmark.start_remote()
            yield benchmark
        finally:
            words = ["cluster", "down", "--data", "cluster"]
            benchmark.run(benchmark.remote_cores, "anabranch", *words)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_common_arguments(parser)
    parser.add_argument("--backlog", type=int, default=3400, help="0 times only the syncs")
    with start_benchmark(parser.parse_args()) as benchmark:
        benchmark.run_rollout()


if __name__ == "__main__":
    main()
