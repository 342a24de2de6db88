"""Times the change feed, SQL and restricted tokens through each interface, and checks the answers.

It starts a three-node remote with TLS in a temporary directory. It needs the packages `anabranch`
and `psycopg`, and prints the median of each measure.
"""

import argparse
import json
import os
import socket
import sqlite3
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import anabranch
import psycopg

SCHEMA = """CREATE TABLE issues (
    id BIGINT PRIMARY KEY, title TEXT NOT NULL, views BIGINT NOT NULL DEFAULT 0, closed_at TIMESTAMP
)"""
INSERT_RANGE = """INSERT INTO issues (id, title, closed_at) WITH RECURSIVE numbers (n) AS
    (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT ?)
    SELECT n, 'issue ' || hex(randomblob(16)), '2026-03-01 10:00:00' FROM numbers"""
INCREMENT = "UPDATE issues SET views = views + 1 WHERE id = 1"
SAMPLE_COUNT = 100
STATEMENT_COUNT = 10_000


def print_result(name: str, **seconds: float) -> None:
    figures = ", ".join(f"{key} {value * 1000:.4g}" for key, value in seconds.items())
    print(f"{name}, ms: {figures}", flush=True)


def measure(call: Callable[[], object], expected: object, repeat_count: int = 3) -> float:
    """Returns the median duration of `call`, which must return `expected`."""
    durations = []
    for _ in range(repeat_count):
        start = time.perf_counter()
        actual = call()
        durations.append(time.perf_counter() - start)
        assert actual == expected, (actual, expected)
    return statistics.median(durations)


class Benchmark:
    """A database with `row_count` rows, which one bulk commit has inserted."""

    def __init__(self, binary: str, directory: Path, url: str, row_count: int) -> None:
        self.binary, self.directory, self.url, self.row_count = binary, directory, url, row_count
        self.clone_count = 0
        self.path = directory / "writer"
        self.run("init", self.path)
        self.run("-C", self.path, "sql", SCHEMA)
        self.run("-C", self.path, "remote", "add", "origin", url)
        self.writer = anabranch.connect(self.path)
        self.writer.execute(INSERT_RANGE, [row_count])
        self.writer.create_commit("Load")
        self.writer.sync()

    def run(self, *arguments: object, **variables: str) -> bytes:
        command = [self.binary, *map(str, arguments)]
        environment = {**os.environ, **variables}
        return subprocess.run(command, stdout=subprocess.PIPE, env=environment, check=True).stdout

    def create_clone(self, *options: str, **variables: str) -> Path:
        self.clone_count += 1
        path = self.directory / f"clone-{self.clone_count}"
        self.run("clone", self.url, path, *options, **variables)
        return path

    @contextmanager
    def start(self, *arguments: object) -> Iterator[Iterator[bytes]]:
        """Runs a command, and yields the lines of its output."""
        command = [self.binary, *map(str, arguments)]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                yield iter(process.stdout or ())
            finally:
                process.terminate()

    @contextmanager
    def serve(self, path: Path, *options: str) -> Iterator[Any]:
        with self.start(
            "-C", path, "serve", "--listen", "127.0.0.1:0", "--json", *options
        ) as lines:
            server = json.loads(next(lines))
            url, password = server["url"], server["password"]
            with psycopg.connect(url, password=password, autocommit=True) as connection:
                yield connection

    def measure_wake_up(self, wait: Callable[[], object]) -> float:
        """Returns the median time from the start of a claim until `wait`, which began before it, returns."""

        def wait_and_get_time() -> float:
            assert wait()
            return time.perf_counter()

        durations = []
        with ThreadPoolExecutor(1) as pool:
            for _ in range(SAMPLE_COUNT):
                end = pool.submit(wait_and_get_time)
                time.sleep(0.04)
                start = time.perf_counter()
                self.writer.claim(INCREMENT)
                durations.append(end.result() - start)
        return statistics.median(durations)

    def measure_waits(self) -> None:
        results = {"claim_alone": measure(lambda: self.writer.claim(INCREMENT).rowcount, 1, 50)}
        with self.start("-C", self.create_clone(), "watch") as lines:
            results["watch"] = self.measure_wake_up(lambda: next(lines))
        watcher = self.writer.watch(since="now")
        results["python_watch"] = self.measure_wake_up(lambda: next(watcher).changes)
        path = self.create_clone()
        results["pull"] = self.measure_wake_up(lambda: self.run("-C", path, "pull", "--wait", "1m"))
        reader = anabranch.connect(path)
        results["python_pull"] = self.measure_wake_up(lambda: reader.pull(wait=60))
        lazy_reader = anabranch.connect(self.create_clone("--lazy"))
        results["python_lazy_pull"] = self.measure_wake_up(lambda: lazy_reader.pull(wait=60))
        with self.serve(self.create_clone(), "--follow") as connection:

            def poll_server() -> bool:
                query = "SELECT views FROM issues WHERE id = 1"
                views = connection.execute(query).fetchall()
                while connection.execute(query).fetchall() == views:
                    time.sleep(0.0002)
                return True

            results["serve_follow"] = self.measure_wake_up(poll_server)
        print_result("claim until seen", **results)

    def measure_catch_up(self) -> None:
        def count_lines(since: str, count: int) -> int:
            output = self.run("-C", self.path, "watch", "--since", since, "-n", count)
            return output.count(b'"kind":')

        def count_changes(since: str) -> int:
            commits = self.writer.watch(since=since, timeout=0)
            return sum(1 for commit in commits for _ in commit.iterate_changes())

        print_result(
            "feed of the bulk commit",
            watch=measure(lambda: count_lines("start", 1), self.row_count),
            python=measure(lambda: count_changes("start"), self.row_count),
            export=measure(
                lambda: self.run("-C", self.path, "export", "issues").count(b"\n"),
                self.row_count + 1,
            ),
        )
        cursor, commit_count = self.writer.watch(since="now").cursor, min(self.row_count, 5000)
        for _ in range(commit_count):
            self.writer.claim(INCREMENT)
        print_result(
            f"feed of {commit_count} commits",
            watch=measure(lambda: count_lines(cursor, commit_count), commit_count),
            python=measure(lambda: count_changes(cursor), commit_count),
        )

    def measure_sql(self) -> None:
        def select_rows(connection: Any, placeholder: str) -> int:
            query = f"SELECT title FROM issues WHERE id = {placeholder}"
            ids = (index * 7919 % self.row_count + 1 for index in range(STATEMENT_COUNT))
            return sum(len(connection.execute(query, [it]).fetchall()) for it in ids)

        def insert_rows(connection: Any, placeholder: str) -> int:
            statement = f"INSERT INTO issues (id, title) VALUES ({placeholder}, 'new')"
            cursor = connection.cursor()
            if getattr(connection, "autocommit", False) is True:
                cursor.execute("BEGIN")
            cursor.executemany(statement, [[-index] for index in range(STATEMENT_COUNT)])
            row_count: int = cursor.rowcount
            cursor.execute("ROLLBACK")
            return row_count

        def fetch_rows(connection: Any, _: str) -> int:
            return len(connection.execute("SELECT * FROM issues").fetchall())

        peer = sqlite3.connect(self.directory / "peer.db")
        peer.execute(SCHEMA)
        with peer:
            peer.execute(INSERT_RANGE, [self.row_count])
        path = self.create_clone()
        with self.serve(path, "--read-only") as reader, self.serve(path) as writer:
            for name, call, expected, wire in [
                (f"{STATEMENT_COUNT} selects", select_rows, STATEMENT_COUNT, reader),
                (f"{STATEMENT_COUNT} inserts", insert_rows, STATEMENT_COUNT, writer),
                ("fetch of all rows", fetch_rows, self.row_count, reader),
            ]:
                cases = {"python": (anabranch.connect(path), "?"), "wire": (wire, "%s")}
                cases["sqlite3"] = (peer, "?")
                results = {key: measure(partial(call, *it), expected) for key, it in cases.items()}
                print_result(name, **results)

    def measure_tokens(self) -> None:
        name = self.url.rsplit("/", 1)[1]
        for label, options in [
            ("plain", []),
            ("restricted", ["--database", name, "--author", "a"]),
        ]:
            arguments = ["token", "create", "--url", self.url, "--role", "write", "--json"]
            token = json.loads(self.run(*arguments, *options))["token"]
            clone = partial(self.create_clone, ANABRANCH_TOKEN=token)
            writer = anabranch.connect(clone(), token=token, author="a")

            def push_update(sql: str, writer: anabranch.Connection = writer) -> int:
                writer.execute(sql)
                writer.create_commit("Update")
                return len(writer.sync()["acknowledged_commits"])

            bulk_update = f"UPDATE issues SET views = views + 1 WHERE id <= {self.row_count // 10}"
            print_result(
                f"{label} token",
                clone=measure(lambda clone=clone: clone().is_dir(), True),  # type: ignore[misc]
                sync=measure(partial(push_update, INCREMENT), 1, SAMPLE_COUNT),
                update_of_a_tenth=measure(partial(push_update, bulk_update), 1),
            )

    def measure_diff(self) -> None:
        path = self.create_clone()
        self.run("-C", path, "switch", "-c", "topic")
        self.run("-C", path, "sql", "DELETE FROM issues WHERE id = 2", "--commit", "Delete")
        self.run("-C", path, "switch", "main")
        self.writer.pull()
        for _ in range(min(self.row_count, 5000)):
            self.writer.claim(INCREMENT)
        self.run("-C", path, "pull")

        def count_changes(revisions: str) -> int:
            return len(json.loads(self.run("-C", path, "diff", revisions, "--json"))["changes"])

        print_result(
            "diff",
            two_dots=measure(lambda: count_changes("main..topic"), 2),
            three_dots=measure(lambda: count_changes("main...topic"), 1),
            reversed=measure(lambda: count_changes("topic...main"), 1),
        )


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="anabranch")
    parser.add_argument("--rows", type=int, nargs="+", default=[1000, 1_000_000])
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))

        def run_cluster_command(*words: str) -> Any:
            command = [
                arguments.binary,
                "cluster",
                *words,
                "--data",
                directory / "remote",
                "--json",
            ]
            return json.loads(subprocess.check_output(command))

        addresses = ",".join(find_free_address() for _ in range(3))
        cluster = run_cluster_command("init", "--addresses", addresses, "--tls")
        os.environ.update(ANABRANCH_TOKEN=cluster["token"], ANABRANCH_CA_FILE=cluster["ca_file"])
        stack.callback(run_cluster_command, "down")
        run_cluster_command("up")
        for row_count in arguments.rows:
            print(f"{row_count} rows")
            url = f"{cluster['url']}/rows-{row_count}"
            benchmark = Benchmark(arguments.binary, directory / str(row_count), url, row_count)
            benchmark.measure_catch_up()
            benchmark.measure_waits()
            benchmark.measure_sql()
            benchmark.measure_tokens()
            benchmark.measure_diff()


if __name__ == "__main__":
    main()
