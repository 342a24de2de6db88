"""Times the upgrade of clones with pending commits that go from version 1 directly to 3.

Between the two upgrades the fleet pushes --late-backlog late commits and --backlog ordinary ones.
At 555 commits a second, the defaults stand for about a minute. A daemon serves the clones' store.
"""

import argparse
import time

from upgrade_latency import Benchmark, add_common_arguments, start_benchmark

# The first clone of a store can do work from which the later ones gain.
CASES = ["skips_pending", "pending", "skips_conflict_after", "conflict_after"]


def prepare_rollout(benchmark: Benchmark) -> None:
    arguments = benchmark.arguments
    for case in CASES:
        benchmark.write_title(case, case, "ours")
    benchmark.push_backlog("late", arguments.late_backlog, 1)
    benchmark.run_clone("writer", "migrate", "--from", "generated/migrations", "--to", 2)
    benchmark.run_clone("agent", "sync")
    benchmark.run_clone("writer", "push", "--upgrade")
    for name in ("late", "agent", "writer"):
        benchmark.run_clone(name, "sync", "--migrate")
    benchmark.is_rekeyed = True
    for case in CASES:
        if "conflict" in case:
            benchmark.write_title("writer", case, "theirs")
    benchmark.push_backlog("writer", arguments.backlog, 0)
    for name in ("writer", "agent"):
        benchmark.run_clone(name, "sync")
    benchmark.run_clone("writer", "migrate", "--from", "generated/migrations")
    start = time.monotonic()
    benchmark.run_clone("writer", "push", "--upgrade")
    print(f"The switch to version 3 took {time.monotonic() - start:.1f} s", flush=True)
    time.sleep(2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_common_arguments(parser)
    parser.add_argument("--backlog", type=int, default=15_000)
    parser.add_argument("--late-backlog", type=int, default=15_000)
    with start_benchmark(parser.parse_args()) as benchmark:
        prepare_rollout(benchmark)
        for case in CASES:
            benchmark.measure_upgrade(case)
        query = (
            "SELECT (SELECT count(*) FROM issues WHERE title = 'ours') AS ours, "
            "(SELECT count(*) FROM events WHERE kind = 'benchmark') AS events"
        )
        rows = benchmark.run_clone(CASES[-1], "sql", query)["rows"]
        assert rows == [{"ours": len(CASES), "events": benchmark.event_count}], rows


if __name__ == "__main__":
    main()
