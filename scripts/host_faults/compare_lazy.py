#!/usr/bin/env python3
"""Runs each random history with full and with lazy clones, and compares the result of each command."""

import argparse
import json
import os
import random
import re
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster
from machines import BINARY, Host, Json, enter_directory, run_shell

# More rows than an ordinary commit can have.
ISSUE_COUNT = 11_000
SCHEMA = """CREATE TABLE issues (id TEXT PRIMARY KEY, number INTEGER NOT NULL UNIQUE, title TEXT,
        owner TEXT, views INTEGER NOT NULL DEFAULT 0 MERGE SUM, rank INTEGER MERGE MAX);
    CREATE INDEX issues_by_owner ON issues (owner, number);
    CREATE TABLE comments (id INTEGER PRIMARY KEY, body TEXT,
        issue_id TEXT REFERENCES issues (id) ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE INDEX comments_by_issue ON comments (issue_id);
    CREATE TABLE events (id TEXT PRIMARY KEY, number INTEGER, kind TEXT);
    CREATE LOCAL TABLE notes (number INTEGER PRIMARY KEY, title TEXT)"""
SEED = f"""WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {ISSUE_COUNT})
    INSERT INTO issues (id, number, title) SELECT 'i' || i, i, printf('%080d', i) FROM s;
    INSERT INTO comments SELECT number, title, id FROM issues;
    INSERT INTO events SELECT id, number, 'opened' FROM issues"""
MIGRATIONS = [
    "ALTER TABLE issues REKEY id FROM (number)",
    "ALTER TABLE events REKEY id ON DUPLICATE KEEP",
    """ALTER TABLE issues ADD COLUMN comment_count INTEGER NOT NULL DEFAULT 0 MERGE SUM;
    UPDATE issues SET comment_count = (SELECT count(*) FROM comments WHERE issue_id = issues.id)""",
    "UPDATE issues SET title = upper(title) || '!' WHERE number % 2 = 0",
    "DELETE FROM issues WHERE number % 50 = 7",
    "CREATE INDEX comments_by_body ON comments (body)",
    "INSERT OR IGNORE INTO notes SELECT number, title FROM issues WHERE number < 20",
    """CREATE TABLE ranks (number INTEGER PRIMARY KEY, position INTEGER);
    INSERT INTO ranks SELECT number, row_number() OVER (ORDER BY views, number) FROM issues""",
]
TABLES = ["issues", "comments", "events", "notes"]
# The other fields have commit IDs, which depend on the time, or counts of bytes.
COMPARED_FIELDS = [
    "rows",
    "changed_row_count",
    "resolved_conflict_count",
    "conflict_count",
    "pulled_commit_count",
    "merged_commit_count",
    "schema_version",
    "dirty",
    "changed_tables",
    "root_hash",
    "commit_count",
    "unpushed_commit_count",
    "conflicts",
]


class Difference(Exception):
    pass


def summarize_output(output: Json) -> Json:
    if "error" in output:
        return {"code": output["error"]["code"]}
    summary = {"code": "ok"} | {key: output[key] for key in COMPARED_FIELDS if key in output}
    summary["messages"] = sorted(
        commit["message"].splitlines()[0] for commit in output.get("commits", [])
    )
    # The order of these can depend on commit IDs.
    for key in ("changes", "discarded_writes", "kept_writes"):
        summary[key] = sorted(str({**write, "commit": None}) for write in output.get(key, []))
    return dict(json.loads(re.sub(r"\b[0-9a-f]{12}\b", "ID", json.dumps(summary))))


class TwinHistory:
    """The clones a, b and c are full in one database and lazy in the other. The admin is full in both."""

    def __init__(self, seed: int, url: str, host: Host) -> None:
        self.seed, self.random, self.host = seed, random.Random(seed), host
        self.url = f"{url}/seed{seed}"
        self.directory = Path(f"{host.name}/seed{seed}")
        self.migrations = self.random.sample(MIGRATIONS, 4)
        self.version = 0
        self.tokens: dict[tuple[str, str], str] = {}
        self.codes: Counter[str] = Counter()
        self.transcript: list[str] = []
        self.hot_numbers = [self.random.randint(1, ISSUE_COUNT) for _ in range(3)]
        for kind in ("full", "lazy"):
            (self.directory / kind).mkdir(parents=True)
        (self.directory / "migrations").mkdir()

    def run_in_twin(self, kind: str, clone: str, *arguments: str) -> Json:
        arguments = tuple(it.replace("{url}", f"{self.url}-{kind}") for it in arguments)
        if arguments[0] == "clone" and kind == "lazy":
            arguments += ("--lazy",)
        environment = {"HOME": self.host.home, "ANABRANCH_AUTHOR": clone}
        if token := self.tokens.get((kind, clone)):
            environment["ANABRANCH_TOKEN"] = token
        result = subprocess.run(
            [BINARY, "--json", "-C", clone, *arguments],
            cwd=self.directory / kind,
            env={**os.environ, **environment},
            capture_output=True,
            text=True,
            check=False,
            timeout=120,
        )
        return dict(json.loads(result.stdout))

    def run_command(self, clone: str, *arguments: str) -> str:
        full, lazy = (self.run_in_twin(kind, clone, *arguments) for kind in ("full", "lazy"))
        expected, actual = summarize_output(full), summarize_output(lazy)
        code = str(expected["code"])
        self.transcript.append(f"{clone} {arguments} -> {code}")
        self.codes[f"{arguments[0]} {code}"] += 1
        if expected != actual:
            keys = [key for key in expected | actual if expected.get(key) != actual.get(key)]
            details = [
                str(output.get("error") or {key: summary.get(key) for key in keys})[:600]
                for output, summary in ((full, expected), (lazy, actual))
            ]
            raise Difference(f"{clone} {arguments}\n  full: {details[0]}\n  lazy: {details[1]}")
        return code

    def apply_migration(self, text: str) -> str:
        path = self.directory / f"migrations/{self.version + 1:04}_step.sql"
        path.write_text(text)
        code = self.run_command(
            "admin", "migrate", "--from", "../migrations", "--priority", "normal"
        )
        self.version += code == "ok"
        if code != "ok":
            path.unlink()
        return code

    def choose_number(self) -> int:
        return self.random.choice([*self.hot_numbers, self.random.randint(1, ISSUE_COUNT)])

    def generate_write(self) -> str:
        number, value = self.choose_number(), self.random.randrange(10**6)
        row, length = f"WHERE number = {number}", self.random.choice([3, 150, 600])
        rows = f"WHERE number BETWEEN {number} AND {number + length}"
        statements = [
            f"UPDATE issues SET title = 't{value}' {row}",
            f"UPDATE issues SET title = title || 'x', owner = NULL {row}",
            f"UPDATE issues SET owner = 'o{value % 3}' {row}",
            f"UPDATE issues SET views = views + 1, rank = {value} {row}",
            f"UPDATE issues SET views = views + 1 {rows}",
            f"UPDATE issues SET owner = 'o{value % 3}' {rows}",
            f"UPDATE issues SET id = 'k{value}' {row}",
            f"UPDATE issues SET number = {self.choose_number() + ISSUE_COUNT} {row}",
            f"DELETE FROM issues {row}",
            f"INSERT INTO issues (id, number) VALUES ('n{value}', {number})",
            f"INSERT INTO issues (number) VALUES ({number + ISSUE_COUNT})",
            f"INSERT INTO comments SELECT {value + 10**6}, 'c', id FROM issues {row}",
            f"INSERT INTO comments SELECT {value + 10**7} + number, 'c', id FROM issues {rows}",
            f"UPDATE comments SET body = 'b{value}' WHERE id = {number}",
            f"DELETE FROM comments WHERE id BETWEEN {number} AND {number + length}",
            f"INSERT INTO events VALUES ('e{value}', {number}, 'viewed')",
            f"INSERT INTO events (number, kind) VALUES ({number}, 'viewed')",
            f"UPDATE events SET kind = 'k{value}' {row}",
            f"INSERT OR REPLACE INTO notes SELECT number, title FROM issues {row}",
            "UPDATE comments SET body = body || 'x'" if value % 8 == 0 else "DELETE FROM notes",
        ]
        chosen = self.random.sample(statements, self.random.choice([1, 1, 2]))
        if value % 3 == 0:
            chosen.append(
                f"UPDATE issues SET title = 'h{value}' WHERE number = {self.hot_numbers[0]}"
            )
        return ";".join(chosen)

    def generate_read(self) -> list[str]:
        number = self.choose_number()
        query = self.random.choice(
            [
                f"""SELECT * FROM issues LEFT JOIN comments ON issue_id = issues.id
                    WHERE number = {number} ORDER BY comments.id""",
                "SELECT id, number FROM issues WHERE owner = 'o1' ORDER BY number LIMIT 5",
                f"SELECT * FROM {self.random.choice(TABLES)} ORDER BY 1",
            ]
        )
        revision = self.random.choice(["HEAD", "HEAD~1", "origin/main", "main"])
        return self.random.choice(
            [
                ["sql", query],
                ["sql", query],
                ["sql", query, "--as-of", revision],
                ["status"],
                ["diff"],
                ["diff", revision, "HEAD"],
                ["log"],
                ["log", "--", "comments", str(number)],
                ["conflicts"],
                ["show", revision],
            ]
        )

    def run_step(self) -> None:
        clone, side = self.random.choice("abc"), self.random.choice(["ours", "theirs"])
        choice = self.random.choice([[], ["--on-conflict", side], ["--on-conflict", side]])
        branch, write = self.random.choice(["main", f"topic-{clone}"]), self.generate_write()
        message = f"step {len(self.transcript)}"
        commands = [
            (20, ["sql", write, "--commit", message]),
            (5, ["sql", write]),
            (6, ["sql", write, "--commit", message, "--sync", *choice]),
            (4, ["sql", write, "--commit", message, self.random.choice(["--push", "--on-remote"])]),
            (3, ["commit", "-m", message]),
            (12, [self.random.choice(["sync", "sync", "pull"]), *choice]),
            (2, ["push"]),
            (5, self.random.choice([["migrate"], ["sync", "--migrate", *choice]])),
            (16, self.generate_read()),
            (
                2,
                ["reset", *self.random.choice([["--hard"], ["HEAD~1"], ["--hard", "origin/main"]])],
            ),
            (2, ["revert", self.random.choice(["HEAD", "HEAD~1"])]),
            (1, ["switch", "-c", f"topic-{clone}"]),
            (3, ["switch", branch]),
            (2, ["merge", self.random.choice([branch, "origin/main"]), *choice]),
            (2, ["gc"]),
            (4, ["delete caches"]),
            (2, ["copy"]),
            (2.5, ["publish"]),
        ]
        [command] = self.random.choices([it for _, it in commands], [it for it, _ in commands])
        if command == ["delete caches"]:
            self.transcript.append("delete caches")
            run_shell(f"rm -rf {self.directory}/lazy/*/.anabranch/cache")
        elif command == ["copy"]:
            self.transcript.append(f"{clone} is replaced by its copy")
            for kind in ("full", "lazy"):
                self.run_in_twin(kind, clone, "gc")
                path = self.directory / kind / clone
                run_shell(f"mv {path} {path}-old && cp -a {path}-old {path} && rm -r {path}-old")
        elif command == ["publish"]:
            self.run_command("admin", "pull")
            if self.migrations and self.apply_migration(self.migrations.pop()) == "ok":
                self.run_command("admin", "push", "--upgrade")
        elif self.run_command(clone, *command) == "conflict":
            self.run_command(clone, "conflicts")
            self.run_command(
                clone, *self.random.choice([["resolve", f"--{side}"], ["merge", "--abort"]])
            )

    def run_history(self, step_count: int) -> None:
        self.run_command(".", "init", "admin")
        self.apply_migration(SCHEMA)
        self.run_command("admin", "sql", SEED, "--commit", "Seed")
        self.run_command("admin", "remote", "add", "origin", "{url}")
        assert self.run_command("admin", "push") == "ok"
        # The remote sends a token with --database only the nodes that it can reach from a root.
        for kind in ("full", "lazy"):
            options = ("--role", "write", "--database", f"seed{self.seed}-{kind}")
            token = self.run_in_twin(kind, "admin", "token", "create", *options)["token"]
            self.tokens |= {(kind, "a"): token, (kind, "b"): token}
        for clone in "abc":
            assert self.run_command(".", "clone", "{url}", clone) == "ok"
        for _ in range(step_count):
            self.run_step()
        for clone in "abc":
            if self.random.random() < 0.3:
                self.run_command(clone, "merge", "--abort")
                self.transcript.append(f"{clone} fetch --complete")
                if error := self.run_in_twin("lazy", clone, "fetch", "--complete").get("error"):
                    raise Difference(f"{clone} fetch --complete: {error}")
            self.run_command(clone, "sync", "--migrate", "--on-conflict", "theirs")
            self.run_command(clone, "status")
            for table in TABLES:
                self.run_command(clone, "sql", f"SELECT * FROM {table} ORDER BY 1")


def check_history(history: TwinHistory, step_count: int) -> bool:
    """Keeps the directory and the transcript of a history with a difference."""
    try:
        history.run_history(step_count)
    except Difference as difference:
        (history.directory / "transcript").write_text("\n".join(history.transcript) + "\n")
        print(f"DIFFERENCE in seed {history.seed}: {difference}", flush=True)
        return False
    run_shell(f"rm -rf {history.directory}")
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 20], metavar=("FIRST", "END"))
    parser.add_argument("--steps", type=int, default=120)
    parser.add_argument("--node-limit", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    enter_directory(options.directory)
    host = Host("host", has_image=False)
    cluster = Cluster(options.node_limit, has_namespace=False)
    try:
        cluster.wait_for_all_voters()
        histories = [TwinHistory(seed, cluster.url, host) for seed in range(*options.seeds)]
        with ThreadPoolExecutor(4) as executor:
            results = list(executor.map(lambda it: check_history(it, options.steps), histories))
    finally:
        host.kill_processes()
        cluster.kill_nodes()
    codes = sum((history.codes for history in histories), Counter[str]())
    print("results", dict(sorted(codes.items())))
    print(f"{codes.total()} commands; {results.count(False)} of {len(results)} histories differ")
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
