"""Measures the clones of one store that all run `migrate` at once, each with one pending commit.

The store builds the staged rekey, the fleet then inserts --backlog events, and the remote switches.
With --late, those events arrive as late commits, and the clones go from version 1 directly to 3.
No daemon runs, which stands for one that has not kept up.
"""

import argparse
import os
import subprocess
import time

from upgrade_latency import Benchmark, add_common_arguments, start_benchmark

EVENTS_PER_COMMIT = 500


def commit_events(benchmark: Benchmark, event_count: int) -> None:
    statement = (
        "INSERT INTO events (id, issue_id, kind, actor, new_value, created_at) "
        "SELECT hex(randomblob(8)), id, 'benchmark', 'agent', hex(randomblob(8)), "
        f"CURRENT_TIMESTAMP FROM issues ORDER BY random() LIMIT {EVENTS_PER_COMMIT};"
        "SELECT anabranch_commit('Add events');"
    )
    commit_count = event_count // EVENTS_PER_COMMIT
    benchmark.run_clone("late", "sql", text=statement * commit_count)
    benchmark.event_count += commit_count * EVENTS_PER_COMMIT


def migrate_concurrently(benchmark: Benchmark, names: list[str]) -> None:
    os.sched_setaffinity(0, benchmark.host_cores)
    start = time.monotonic()
    processes = [
        subprocess.Popen(
            [benchmark.arguments.binaries / "anabranch", "-C", name, "--json", "migrate"],
            stdout=subprocess.DEVNULL,
            cwd=benchmark.directory,
            env=benchmark.environment,
        )
        for name in names
    ]
    results = [os.wait4(process.pid, 0) for process in processes]
    assert all(status == 0 for _, status, _ in results)
    usages = [usage for _, _, usage in results]
    print(
        f"{len(names)} clones migrated in {time.monotonic() - start:.1f} s, with "
        f"{sum(it.ru_utime + it.ru_stime for it in usages):.1f} s of CPU time. Their peak memory "
        f"adds up to {sum(it.ru_maxrss for it in usages) >> 10} MiB, and the largest has "
        f"{max(it.ru_maxrss for it in usages) >> 10} MiB",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_common_arguments(parser)
    parser.add_argument("--backlog", type=int, default=100_000)
    parser.add_argument("--clones", type=int, default=34)
    parser.add_argument("--late", action="store_true")
    arguments = parser.parse_args()
    os.environ["ANABRANCH_DAEMON"] = "off"
    with start_benchmark(arguments) as benchmark:
        benchmark.run_clone("writer", "migrate", "--from", "generated/migrations", "--to", 2)
        benchmark.run_clone("writer", "push", "--upgrade", "--stage")
        benchmark.run_clone("agent", "migrate", "--prepare")
        commit_events(benchmark, arguments.backlog)
        if not arguments.late:
            benchmark.run_clone("late", "sync")
        names = [f"clone-{index}" for index in range(arguments.clones)]
        for name in names:
            words = ["clone", benchmark.url, name, "--store", "store"]
            benchmark.run(benchmark.host_cores, "anabranch", *words)
            benchmark.write_title(name, "agent", "ours")
        benchmark.run_clone("writer", "push", "--upgrade", "--wait", "0s")
        if arguments.late:
            benchmark.run_clone("late", "sync", "--migrate")
            benchmark.run_clone("writer", "pull")
            benchmark.run_clone("writer", "migrate", "--from", "generated/migrations")
            benchmark.run_clone("writer", "push", "--upgrade", "--wait", "0s")
            benchmark.run_clone("agent", "sync", "--migrate")
        migrate_concurrently(benchmark, names)
        for name in names:
            benchmark.run_clone(name, "sync")
        query = "SELECT count(*) AS events FROM events WHERE kind = 'benchmark'"
        rows = benchmark.run_clone(names[-1], "sql", query)["rows"]
        assert rows == [{"events": benchmark.event_count}], rows


if __name__ == "__main__":
    main()
