"""Runs the agents of the manual as they are printed."""

import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[3]
AGENT_NAMES = ["ada", "bob", "cy"]
TIMEOUT = 120


def read_examples(page, language):
    text = (REPOSITORY / page).read_text()
    return re.findall(rf"^```{language}\n(.*?)^```", text, re.DOTALL | re.MULTILINE)


def test_python_in_the_readme_is_the_tested_agent():
    assert set(read_examples("README.md", "python")) <= set(
        read_examples("docs/python.md", "python")
    )


@pytest.mark.parametrize(
    ("language", "program", "file_name"),
    [("python", sys.executable, "agent.py"), ("js", "node", "agent.mjs")],
    ids=["python", "node"],
)
def test_agents_comment_on_each_issue_once_across_migrations(
    database, tmp_path, language, program, file_name
):
    [source] = read_examples("docs/python.md", language)
    (tmp_path / file_name).write_text(source)
    binary_directory = Path(os.environ["ANABRANCH_BINARY"]).parent
    environment = {**os.environ, "PATH": f"{binary_directory}{os.pathsep}{os.environ['PATH']}"}
    agents = [
        subprocess.Popen(
            [program, file_name, database.url, name],
            cwd=tmp_path,
            env=environment,
            start_new_session=True,
        )
        for name in AGENT_NAMES
    ]

    def add_issues(prefix):
        values = ", ".join(f"('{prefix}-{number}')" for number in range(20))
        database.write(f"INSERT INTO issues (id) VALUES {values}")

    def wait_for_comments(comment_count):
        deadline = time.monotonic() + TIMEOUT
        while database.query("SELECT count(*) FROM events") < [(comment_count,)]:
            assert [agent.poll() for agent in agents] == [None] * len(agents)
            assert time.monotonic() < deadline
            database.run_command("pull", "--wait", "200ms")

    try:
        wait_for_comments(1)
        # The first migration finds the agents waiting, and the second finds them working.
        database.upgrade("ALTER TABLE issues ADD COLUMN priority INTEGER;")
        add_issues("b")
        database.upgrade("ALTER TABLE events ADD COLUMN weight INTEGER NOT NULL DEFAULT 1;")
        add_issues("c")
        wait_for_comments(41)
    finally:
        for agent in agents:
            if agent.poll() is None:
                os.killpg(agent.pid, signal.SIGTERM)
            agent.wait()
    expected = database.query("SELECT id, 'comment by ' || owner FROM issues ORDER BY id")
    assert database.query("SELECT issue_id, kind FROM events ORDER BY issue_id") == expected
