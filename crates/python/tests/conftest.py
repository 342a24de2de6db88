"""A cluster of the `anabranch` command that ANABRANCH_BINARY names, with a database for each test."""

import json
import os
import subprocess
import uuid
from pathlib import Path

import pytest

import anabranch

SCHEMA = """
CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, owner TEXT, views INTEGER DEFAULT 0 MERGE SUM);
CREATE TABLE events (id TEXT PRIMARY KEY, issue_id TEXT, kind TEXT, created_at TIMESTAMP);
"""
REKEY = "ALTER TABLE events REKEY id ORDERED BY created_at ON DUPLICATE KEEP;"


def run_command(*arguments):
    command = [os.environ["ANABRANCH_BINARY"], *map(str, arguments), "--json"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert result.returncode == 0, result
    return json.loads(result.stdout)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    report = run_command("cluster", "up", "--data", directory, "--nodes", 1)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("ANABRANCH_TOKEN", report["token"])
        # pytest keeps the stores, so their daemons would outlive it.
        patch.setenv("ANABRANCH_DAEMON_IDLE_TIMEOUT", "20s")
        yield report
    run_command("cluster", "down", "--data", directory)
    for node in report["nodes"]:
        Path(node["witness_file"]).unlink(missing_ok=True)


class Database:
    """The database of the quick start, with the issue `a-1`."""

    def __init__(self, url, directory):
        self.url, self.directory, self.migration_count = url, directory, 0
        self.admin_directory = directory / "admin"
        (directory / "migrations").mkdir()
        run_command("init", self.admin_directory)
        self.run_command("remote", "add", "origin", url)
        self.upgrade(SCHEMA)
        self.upgrade(REKEY)
        self.write("INSERT INTO issues (id) VALUES ('a-1')")

    def run_command(self, *arguments):
        return run_command("-C", self.admin_directory, *arguments)

    def upgrade(self, sql):
        self.migration_count += 1
        migrations = self.directory / "migrations"
        (migrations / f"{self.migration_count:04}_test.sql").write_text(sql)
        self.run_command("migrate", "--from", migrations)
        self.run_command("push", "--upgrade")

    def write(self, sql):
        """Commits and syncs `sql`, and returns the commit's ID."""
        return self.run_command("sql", sql, "--commit", sql, "--sync")["commit"]

    def query(self, sql):
        self.run_command("pull")
        return [tuple(row.values()) for row in self.run_command("sql", sql)["rows"]]

    def clone(self, name, **options):
        return anabranch.clone(self.url, self.directory / name, **options)


@pytest.fixture
def database(cluster, tmp_path):
    return Database(f"{cluster['url']}/{uuid.uuid4()}", tmp_path)


@pytest.fixture
def connection(database):
    return database.clone("clone")
