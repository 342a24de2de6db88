"""Times the tracker queries on Anabranch, SQLite and DoltLite. See docs/performance.md."""

import argparse
import json
import os
import re
import secrets
import shutil
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import datetime
from functools import partial
from pathlib import Path

import psycopg
from dataset import SCHEMA_PATH, TABLES, generate_dataset, get_table_path
from psycopg.types.string import TextLoader
from workload import COMMIT_QUERY, QUERIES, Generator, Operation, Query, Results, Statement

PEERS = ("sqlite", "doltlite")
PEER_SCRIPT = Path(__file__).parents[1] / "peer.py"


@dataclass(frozen=True)
class Sample:
    seconds: float
    results: Results


Runner = Callable[[list[Operation]], list[Sample]]


def run_command(*arguments: str | Path, input_text: str = "") -> str:
    command = [str(argument) for argument in arguments]
    return subprocess.check_output(command, input=input_text, text=True)


def replay_operations(command: list[str | Path], operations: list[Operation]) -> list[Sample]:
    lines = "".join(f"{json.dumps(operation)}\n" for operation in operations)
    output = run_command(*command, input_text=lines)
    return [Sample(**json.loads(line)) for line in output.splitlines()]


def inline_parameters(statement: Statement) -> str:
    sql, values = statement
    return re.sub(r"\$(\d+)", lambda match: repr(values[int(match[1]) - 1]), sql)


def format_cell(cell: object) -> object:
    return cell.strftime("%Y-%m-%dT%H:%M:%S.%fZ") if isinstance(cell, datetime) else cell


class Benchmark:
    """The loaded databases under `directory`. Each run works on a fresh copy of one."""

    def __init__(self, directory: Path, binary_directory: Path) -> None:
        self.directory = directory
        self.binary_directory = binary_directory
        self.anabranch = str(binary_directory / "anabranch")
        self.copy_path = directory / "copy"
        self.command = [self.anabranch, "-C", str(self.copy_path)]

    def load_engine(self, engine: str) -> float:
        path = self.directory / engine
        shutil.rmtree(path, ignore_errors=True)
        path.mkdir()
        if engine in PEERS:
            arguments = (engine, "load", path / "database", SCHEMA_PATH, self.directory / "csv")
            return float(run_command(sys.executable, PEER_SCRIPT, *arguments))
        run_command(self.anabranch, "init", path)
        run_command(self.anabranch, "-C", path, "sql", "-f", SCHEMA_PATH)
        start_time = time.perf_counter()
        for table in TABLES:
            file_path = get_table_path(self.directory, table)
            run_command(self.anabranch, "-C", path, "import", table, file_path)
        run_command(self.anabranch, "-C", path, "commit", "-m", "Load")
        return time.perf_counter() - start_time

    @contextmanager
    def copy_database(self, engine: str) -> Iterator[None]:
        """Copy the database and flush the copy, which leaves it in the page cache."""
        shutil.copytree(self.directory / engine, self.copy_path)
        try:
            for path in self.copy_path.rglob("*"):
                if path.is_file():
                    with path.open("rb") as file:
                        os.fsync(file.fileno())
            if engine not in PEERS:
                run_command(*self.command, "status")
            yield
        finally:
            shutil.rmtree(self.copy_path)

    def run_peer(self, engine: str, action: str, operations: list[Operation]) -> list[Sample]:
        path = self.copy_path / "database"
        return replay_operations([sys.executable, PEER_SCRIPT, engine, action, path], operations)

    def run_library(self, operations: list[Operation]) -> list[Sample]:
        example = self.binary_directory / "examples" / "replay"
        return replay_operations([example, self.copy_path], operations)

    def run_command_line(self, options: list[str], operations: list[Operation]) -> list[Sample]:
        """Start one process for each operation. It prints only the last result."""
        samples = []
        for operation in operations:
            script = ";".join(map(inline_parameters, operation))
            start_time = time.perf_counter()
            output = run_command(*self.command, "sql", "--format=json", *options, script)
            seconds = time.perf_counter() - start_time
            rows = json.loads(output, object_pairs_hook=lambda pairs: [cell for _, cell in pairs])
            samples.append(Sample(seconds, [rows]))
        return samples

    def run_wire(self, operations: list[Operation]) -> list[Sample]:
        password = secrets.token_hex()
        command = [*self.command, "serve", "--listen", "127.0.0.1:0"]
        environment = {**os.environ, "ANABRANCH_SQL_PASSWORD": password}
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as server:
            try:
                assert server.stdout is not None
                url = server.stdout.readline().decode().split()[-1]
                with psycopg.connect(url, password=password, autocommit=True) as connection:
                    connection.adapters.register_loader("jsonb", TextLoader)
                    cursor = psycopg.RawCursor(connection)
                    return [time_wire_operation(cursor, operation) for operation in operations]
            finally:
                server.terminate()

    def list_runners(self, is_commit: bool) -> dict[str, tuple[str, Runner]]:
        """Return the engine and the runner of each column. The first is the reference."""
        action = "commit" if is_commit else "replay"
        runners: dict[str, tuple[str, Runner]] = {
            engine: (engine, partial(self.run_peer, engine, action)) for engine in PEERS
        }
        options = ["--commit=benchmark"] if is_commit else []
        if not is_commit:
            runners["library"] = ("anabranch", self.run_library)
            runners["wire"] = ("anabranch", self.run_wire)
        runners["command line"] = ("anabranch", partial(self.run_command_line, options))
        return runners

    def measure_queries(self, queries: tuple[Query, ...], round_count: int) -> None:
        """Print the median of the rounds' medians, and their range, in milliseconds."""
        runners = self.list_runners(is_commit=queries == (COMMIT_QUERY,))
        medians: dict[tuple[str, str], list[float]] = defaultdict(list)
        for seed in range(round_count):
            generator = Generator(self.directory, seed)
            schedule = [query for query in queries for _ in range(query.repetition_count)]
            operations = [query.create_operation(generator) for query in schedule]
            reference: list[Sample] = []
            for column, (engine, run_operations) in runners.items():
                with self.copy_database(engine):
                    samples = run_operations(operations)
                reference = reference or samples
                durations = defaultdict(list)
                outcomes = zip(schedule, operations, samples, reference, strict=True)
                for query, operation, sample, expected in outcomes:
                    subject = f"{query.name} on {column}"
                    check_results(subject, operation, sample.results, expected.results)
                    durations[query.name].append(1000 * sample.seconds)
                for name, values in durations.items():
                    medians[name, column].append(statistics.median(values))
        print(f"\n| Query | {' | '.join(runners)} |\n|---{'|---' * len(runners)}|")
        for query in queries:
            cells = (format_durations(medians[query.name, column]) for column in runners)
            print(f"| {query.name} | {' | '.join(cells)} |", flush=True)


def time_wire_operation(cursor: psycopg.RawCursor, operation: Operation) -> Sample:
    start_time = time.perf_counter()
    results = []
    for sql, values in operation:
        cursor.execute(sql.encode(), values)
        results.append(cursor.fetchall() if cursor.description else [])
    seconds = time.perf_counter() - start_time
    return Sample(seconds, [[list(map(format_cell, row)) for row in rows] for rows in results])


def sort_json_arrays(value: object) -> object:
    """Return `value` with each JSON array sorted, because json_group_array has no defined order."""
    if isinstance(value, list):
        return [sort_json_arrays(element) for element in value]
    if isinstance(value, str) and value.startswith("["):
        return sorted(json.loads(value), key=str)
    return value


def check_results(subject: str, operation: Operation, actual: Results, expected: Results) -> None:
    if len(actual) < len(expected):
        # The command line prints the last result, and COMMIT has none.
        expected = [expected[-2 if operation[-1][0] == "COMMIT" else -1]]
    if sort_json_arrays(actual) != sort_json_arrays(expected):
        raise RuntimeError(f"{subject} returned {actual}, but SQLite returned {expected}")


def format_durations(values: list[float]) -> str:
    summary = (statistics.median(values), min(values), max(values))
    return "{:g} ({:g}-{:g})".format(*(float(f"{value:.2g}") for value in summary))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the data, about 9 GB by default")
    steps = ["generate", *(f"load-{name}" for name in ("anabranch", *PEERS)), "query", "commit"]
    parser.add_argument("--steps", nargs="+", choices=steps, default=steps)
    parser.add_argument("--rows", type=int, default=6_000_000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--binaries", type=Path, default=Path("target/release"))
    options = parser.parse_args()
    benchmark = Benchmark(options.directory.resolve(), options.binaries.resolve())
    for step in options.steps:
        if step == "generate":
            generate_dataset(options.binaries / "fleet", options.directory, options.rows)
        elif step.startswith("load-"):
            seconds = benchmark.load_engine(step.removeprefix("load-"))
            print(f"{step}: {seconds:.1f} s, {options.rows / seconds:,.0f} rows a second")
        else:
            queries = QUERIES if step == "query" else (COMMIT_QUERY,)
            benchmark.measure_queries(queries, options.rounds)
        print(f"load average after {step}: {os.getloadavg()[0]:.0f}", flush=True)


if __name__ == "__main__":
    main()
