"""Times DoltLite's clone, push, pull and rekey on the data, schema and edits of `fleet`.

Prints one JSON object for each result. The `load` phase leaves DIRECTORY/loaded.db, and every other
phase works on copies of it, with DoltLite's HTTP server on the loopback interface as the remote.
DoltLite does not report transferred bytes, so the growth of the receiving file stands for them.
"""

import argparse
import ctypes
import hashlib
import itertools
import json
import multiprocessing
import os
import random
import re
import resource
import shutil
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

import doltlite  # Must precede sqlite3, whose library it replaces.

import sqlite3  # isort: skip

from peer import BULK_PRAGMAS, commit_version, load_database, open_database

# A spawned process would not load DoltLite again. No connection may be open during a fork.
FORK_CONTEXT = multiprocessing.get_context("fork")
PUSH = "SELECT dolt_push('origin', 'main')"
PULL = "SELECT dolt_pull('origin', 'main')"
IDLE_SAMPLE_COUNT = 100
BACKLOG_COMMIT_COUNT = 3400
CONTENTION_SECONDS = 20
SANDBOX_COUNT = 10
# More than one client can push in CONTENTION_SECONDS.
EDITS_PER_CLIENT = 4000
# DoltLite has no content keys. This one has their size and costs no hash.
GENERATED_KEY = """BLOB PRIMARY KEY
  DEFAULT (unhex(printf('%012x', unixepoch('subsec') * 1000) || hex(randomblob(10))))"""
EVENT_COLUMNS = "issue_id, kind, actor, old_value, new_value, created_at"

Edit = dict[str, Any]


def print_result(name: str, **fields: object) -> None:
    fields["load_average"] = os.getloadavg()[0]
    rounded = {key: round(it, 3) if isinstance(it, float) else it for key, it in fields.items()}
    print(json.dumps({"result": name, **rounded}), flush=True)


def require_equal(subject: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise RuntimeError(f"{subject} is {actual}, expected {expected}")


def summarize_durations(seconds: list[float]) -> dict[str, float]:
    percentiles = statistics.quantiles(seconds, n=100, method="inclusive")
    return {"p50_ms": 1000 * percentiles[49], "p99_ms": 1000 * percentiles[98]}


def compute_content_key(*cells: str) -> bytes:
    """Return the milliseconds of the last cell and 72 bits of a hash, as `REKEY ... ORDERED BY`."""
    milliseconds = int(datetime.fromisoformat(cells[-1]).timestamp() * 1000)
    return milliseconds.to_bytes(6) + hashlib.sha256(repr(cells).encode()).digest()[:9]


def compute_event_delta(edit: Edit) -> int:
    """Return the change of the event count. The edit's own `event_delta` omits old events."""
    sql: str = edit["sql"]
    return sql.count("INSERT INTO events") - sql.count("DELETE FROM events") * len(edit["events"])


class Database:
    """One open DoltLite file."""

    def __init__(self, path: Path, is_lazy: bool = False) -> None:
        self.path = path
        name = f"file:{path}?lazy_origin=1" if is_lazy else path
        self.connection = open_database("doltlite", name)
        self.connection.executescript(BULK_PRAGMAS)

    def close(self) -> None:
        self.connection.close()

    def query_row(self, sql: str) -> tuple[Any, ...]:
        return tuple(self.connection.execute(sql).fetchall()[0])

    def time_statement(self, sql: str) -> float:
        start_time = time.perf_counter()
        self.connection.execute(sql).fetchall()
        return time.perf_counter() - start_time

    def report_statements(self, name: str, *statements: str) -> None:
        """Run `statements`, and print their time, this process's CPU time and the file's growth."""
        initial_size, initial_cpu_seconds = self.get_size(), time.process_time()
        seconds = sum(map(self.time_statement, statements))
        cpu_seconds = time.process_time() - initial_cpu_seconds
        growth_bytes = self.get_size() - initial_size
        print_result(name, seconds=seconds, cpu_seconds=cpu_seconds, growth_bytes=growth_bytes)

    def get_size(self) -> int:
        return self.path.stat().st_size

    def commit_edit(self, edit: Edit) -> None:
        self.connection.executescript(f"BEGIN; {edit['sql']}")
        commit_version("doltlite", self.connection)

    def count_rows(self) -> tuple[int, ...]:
        return self.query_row(
            "SELECT (SELECT count(*) FROM events), (SELECT count(*) FROM comments),"
            " sum(commit_count) FROM agents"
        )

    def check_edits(self, initial_counts: tuple[int, ...], edits: list[Edit]) -> None:
        deltas = [(compute_event_delta(edit), edit["comment_delta"], 1) for edit in edits]
        expected = tuple(sum(column) for column in zip(initial_counts, *deltas))
        require_equal("the count of events, comments and commits", self.count_rows(), expected)

    def check_root(self, source: "Database") -> None:
        query = "SELECT dolt_hashof_db()"
        require_equal("the root hash", self.query_row(query), source.query_row(query))


def start_server(directory: Path) -> int:
    """Serve `directory` on threads of this process until it ends. Return the port."""
    library = ctypes.CDLL(doltlite.libdoltlite_path())
    library.doltliteServeAsync.restype = ctypes.c_void_p
    server = library.doltliteServeAsync(bytes(directory), 0, b"127.0.0.1")
    if not server:
        raise RuntimeError(f"DoltLite cannot serve the directory {directory}")
    return int(library.doltliteServerPort(ctypes.c_void_p(server)))


class DelayedLink(subprocess.Popen[str]):
    """`fleet delay` in front of a server's port."""

    def __init__(self, fleet: Path, server_port: int) -> None:
        command = [str(fleet), "delay", f"127.0.0.1:{server_port}"]
        super().__init__(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        (self.port,) = self.read_numbers()

    def read_numbers(self) -> list[int]:
        assert self.stdout is not None
        return [int(word) for word in self.stdout.readline().split()]

    def take_traffic(self) -> list[int]:
        """Return the round trips and the bytes since the last call."""
        print(file=self.stdin, flush=True)
        return self.read_numbers()


def push_first_claim(path: Path, url: str, agent: int, issue: str) -> None:
    """Run the statements of a claim of `fleet` in a new lazy clone."""
    with closing(Database(path, is_lazy=True)) as clone:
        clone.query_row(f"SELECT dolt_clone('--lazy', '{url}')")
        sql = f"""
            UPDATE issues SET status = 'in_progress', assignee = 'agent-{agent}'
              WHERE id = '{issue}' AND status = 'open';
            INSERT INTO events (id, issue_id, kind, actor, new_value, created_at) VALUES
              ('{random.getrandbits(64):016x}', '{issue}', 'claimed', 'agent-{agent}', '', datetime());
            UPDATE agents SET last_sequence = 1, commit_count = commit_count + 1 WHERE id = {agent};"""
        clone.commit_edit({"sql": sql})
        clone.query_row(PUSH)


@dataclass
class ClientReport:
    acknowledgement_times: list[float] = field(default_factory=list)
    errors: Counter[str] = field(default_factory=Counter)


def push_edits(path: Path, edits: list[Edit], deadline: float, backoff: float) -> ClientReport:
    """Commit and push each edit until `deadline`. Pull only after a push has failed."""
    report = ClientReport()
    with closing(Database(path)) as clone:
        time.sleep(max(0, deadline - CONTENTION_SECONDS - time.monotonic()))
        for edit in edits:
            clone.commit_edit(edit)
            for retry_count in itertools.count():
                if time.monotonic() >= deadline:
                    return report
                try:
                    for statement in (PULL, PUSH) if retry_count else (PUSH,):
                        clone.query_row(statement)
                    break
                except sqlite3.Error as error:
                    report.errors[str(error)] += 1
                    time.sleep(random.uniform(0, backoff * 2 ** min(retry_count, 6)))
            report.acknowledgement_times.append(time.monotonic())
    raise RuntimeError(f"a client pushed all {len(edits)} edits before the deadline")


@dataclass
class Benchmark:
    """The phases. `work_directory` is empty at the start of each."""

    options: argparse.Namespace
    work_directory: Path

    def run_fleet(self, *arguments: object) -> str:
        command = [self.options.binaries / "fleet", *arguments, "--rows", self.options.rows]
        return subprocess.check_output([str(argument) for argument in command], text=True)

    def generate_edits(self, edit_count: int, *arguments: object) -> list[Edit]:
        output = self.run_fleet("edits", edit_count, *arguments)
        return [json.loads(line) for line in output.splitlines()]

    def copy_database(self, source_path: Path, name: str) -> Path:
        """Copy and flush, so that no measurement includes the writeback of the copy."""
        path = shutil.copyfile(source_path, self.work_directory / name)
        with path.open("rb") as file:
            os.fsync(file)
        return path

    @contextmanager
    def start_remote(self) -> Iterator[Path]:
        """Serve a copy of the loaded database, time its clones, and yield the full clone's path."""
        remote_path = self.copy_database(self.options.directory / "loaded.db", "remote.db")
        with ProcessPoolExecutor(1, FORK_CONTEXT) as server:
            port = server.submit(start_server, self.work_directory).result()
            url = f"http://127.0.0.1:{port}/remote.db"
            for name, option in (("lazy_clone", "'--lazy', "), ("clone", "")):
                with closing(Database(self.work_directory / f"{name}.db")) as clone:
                    clone.report_statements(name, f"SELECT dolt_clone({option}'{url}')")
                    with closing(Database(remote_path)) as remote:
                        clone.check_root(remote)
            yield clone.path

    @contextmanager
    def open_clones(self) -> Iterator[tuple[Database, Database]]:
        with (
            self.start_remote() as path,
            closing(Database(self.copy_database(path, "reader.db"))) as reader,
            closing(Database(path)) as writer,
        ):
            yield writer, reader

    def run_load(self) -> None:
        self.run_fleet("generate", self.work_directory)
        schema = (self.work_directory / "migrations" / "0001_create.sql").read_text()
        schema = re.sub(r" MERGE \w+|,\s+CONTENT KEY .*", "", schema)
        path = self.work_directory / "loaded.db"
        schema = schema.replace("UUID PRIMARY KEY", GENERATED_KEY)
        rate = self.options.rows / load_database("doltlite", path, schema, self.work_directory)
        print_result("import", rows_per_second=round(rate), size_bytes=path.stat().st_size)
        path.replace(self.options.directory / path.name)

    def run_sync(self) -> None:
        edits = self.generate_edits(IDLE_SAMPLE_COUNT + BACKLOG_COMMIT_COUNT)
        with self.open_clones() as (writer, reader):
            initial_counts = reader.count_rows()
            reader.query_row("SELECT dolt_gc()")
            initial_size = reader.get_size()
            samples = []
            for edit in edits[:IDLE_SAMPLE_COUNT]:
                writer.commit_edit(edit)
                push, pull = writer.time_statement(PUSH), reader.time_statement(PULL)
                samples.append((push, pull, push + pull))
                reader.check_root(writer)
            for name, seconds in zip(("idle_push", "idle_pull", "idle_sync"), zip(*samples)):
                print_result(name, **summarize_durations(list(seconds)))
            for edit in edits[IDLE_SAMPLE_COUNT:]:
                writer.commit_edit(edit)
            writer.report_statements("backlog_push", PUSH)
            reader.report_statements("backlog_pull", PULL)
            reader.query_row("SELECT dolt_gc()")
            reader.check_root(writer)
            reader.check_edits(initial_counts, edits)
            growth_bytes = reader.get_size() - initial_size
            print_result("disk_after_gc", bytes_per_commit=growth_bytes // len(edits))

    def run_sandbox(self) -> None:
        """Clone lazily and push a claim over the link of `fleet sandboxes`, one at a time."""
        remote_path = self.copy_database(self.options.directory / "loaded.db", "remote.db")
        with closing(Database(remote_path)) as remote:
            query = f"SELECT id FROM issues WHERE status = 'open' LIMIT {SANDBOX_COUNT}"
            issues = [row[0] for row in remote.connection.execute(query)]
        with ProcessPoolExecutor(1, FORK_CONTEXT) as server:
            port = server.submit(start_server, self.work_directory).result()
            with DelayedLink(self.options.binaries / "fleet", port) as link:
                samples = []
                for agent, issue in enumerate(issues):
                    start_time = time.perf_counter()
                    path = self.work_directory / f"sandbox-{agent}.db"
                    push_first_claim(path, f"http://127.0.0.1:{link.port}/remote.db", agent, issue)
                    samples.append((time.perf_counter() - start_time, *link.take_traffic()))
        with closing(Database(remote_path)) as remote:
            query = "SELECT count(*) FROM dolt_at_issues('main') WHERE status = 'in_progress'"
            require_equal("the number of claims", remote.query_row(query), (SANDBOX_COUNT,))
        for name, select in (("sandbox_median", statistics.median), ("sandbox_minimum", min)):
            seconds, round_trip_count, byte_count = map(select, zip(*samples))
            print_result(name, seconds=seconds, round_trips=round_trip_count, bytes=byte_count)

    def run_contention(self) -> None:
        """The edits are those of the baseline profile, which do not conflict without MERGE rules."""
        client_count = self.options.clients
        arguments = ("--clones", client_count, "--profile", "baseline")
        edits = self.generate_edits(client_count * EDITS_PER_CLIENT, *arguments)
        queues = [edits[index::client_count] for index in range(client_count)]
        with self.start_remote() as path, ProcessPoolExecutor(client_count, FORK_CONTEXT) as pool:
            with closing(Database(path)) as clone:
                initial_counts = clone.count_rows()
            paths = [path, *(self.copy_database(path, f"{i}.db") for i in range(1, client_count))]
            deadline = time.monotonic() + 2 + CONTENTION_SECONDS
            constants = map(itertools.repeat, (deadline, self.options.backoff_ms / 1000))
            reports = list(pool.map(push_edits, paths, queues, *constants))
        times = [report.acknowledgement_times for report in reports]
        acknowledged = [edit for it, queue in zip(times, queues) for edit in queue[: len(it)]]
        with closing(Database(self.work_directory / "remote.db")) as remote:
            remote.check_edits(initial_counts, acknowledged)
        push_counts = sorted(sum(moment <= deadline for moment in it) for it in times)
        print_result(
            "contention",
            backoff_ms=self.options.backoff_ms,
            pushes_per_second=sum(push_counts) / CONTENTION_SECONDS,
            starved_client_count=push_counts.count(0),
            push_counts=push_counts,
            errors=sum((report.errors for report in reports), Counter[str]()),
        )

    def run_rekey(self) -> None:
        """Insert in the order of the new key, whose last byte numbers duplicate events."""
        with self.open_clones() as (writer, reader):
            writer.connection.create_function("content_key", 6, compute_content_key)
            query = "SELECT sql FROM sqlite_schema WHERE tbl_name = 'events' AND sql NOT NULL"
            definitions = writer.connection.execute(f"{query} ORDER BY type DESC")
            table, *indexes = (sql for (sql,) in definitions)
            with writer.path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            key = f"content_key({EVENT_COLUMNS})"
            # OFFSET keeps the subquery from being flattened, which would compute each key again.
            writer.report_statements(
                "rekey",
                "BEGIN",
                table.replace("events", "rekeyed", 1).replace("id TEXT", "id BLOB", 1),
                f"""INSERT INTO rekeyed SELECT
                  CAST(key || char(row_number() OVER (PARTITION BY key)) AS BLOB), {EVENT_COLUMNS}
                FROM (SELECT {key} AS key, {EVENT_COLUMNS} FROM events LIMIT -1 OFFSET 0)""",
                "DROP TABLE events",
                "ALTER TABLE rekeyed RENAME TO events",
                *indexes,
                "SELECT dolt_commit('-Am', 'Rekey events')",
            )
            peak_rss_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024
            writer.report_statements("rekey_push", PUSH)
            summary = "SELECT count(*), sum(unixepoch(created_at) % 1000 * length(new_value))"
            expected = reader.query_row(f"{summary} FROM events")
            reader.report_statements("rekey_pull", PULL)
            reader.check_root(writer)
            # The two scans differ by the Python function, which a C extension would mostly avoid.
            writer.query_row(f"{summary} FROM events")
            scan_seconds = writer.time_statement(f"{summary} FROM events")
            start_time = time.perf_counter()
            actual = writer.query_row(f"{summary} FROM events WHERE substr(id, 1, 15) = {key}")
            seconds = time.perf_counter() - start_time - scan_seconds
            require_equal("the summary of the events with a correct key", actual, expected)
            print_result("rekey_details", key_function_seconds=seconds, peak_rss_mib=peak_rss_mib)


PHASES = {
    "load": Benchmark.run_load,
    "sync": Benchmark.run_sync,
    "sandbox": Benchmark.run_sandbox,
    "contention": Benchmark.run_contention,
    "rekey": Benchmark.run_rekey,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the data, up to 16 GB by default")
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=list(PHASES))
    parser.add_argument("--rows", type=int, default=6_000_000, help="the same in every phase")
    parser.add_argument("--clients", type=int, default=5, help="each needs a copy of the database")
    parser.add_argument("--backoff-ms", type=float, default=50, help="doubles up to 64 times this")
    parser.add_argument("--binaries", type=Path, default=Path("target/release"))
    options = parser.parse_args()
    options.directory.mkdir(parents=True, exist_ok=True)
    for phase in options.phases:
        start = os.times()
        # A process for each phase keeps their peak memory apart.
        with (
            tempfile.TemporaryDirectory(dir=options.directory) as work_directory,
            ProcessPoolExecutor(1, FORK_CONTEXT) as executor,
        ):
            executor.submit(PHASES[phase], Benchmark(options, Path(work_directory))).result()
        *cpu_seconds, seconds = (after - before for before, after in zip(start, os.times()))
        print_result(f"{phase}_phase", seconds=seconds, cpu_seconds=sum(cpu_seconds))


if __name__ == "__main__":
    main()
