"""Readers of the change feed: `watch` and `serve --follow`."""

import csv
import json
import os
import random
import subprocess
import threading
import time
from pathlib import Path

from machines import BINARY, Json, Recorder
from schema import render_observation, summarize_observation


class Watcher:
    """Runs `watch` in a clone that stays at schema version 1. It is killed, and continues from its cursor."""

    def __init__(self, recorder: Recorder, name: str, url: str, is_lazy: bool) -> None:
        self.recorder, self.name, self.url = recorder, name, url
        self.cursor = "start"
        self.commit_ids: set[str] = set()
        self.is_over = False
        self.process: subprocess.Popen[bytes] | None = None
        recorder.run_as_admin(".", "clone", url, name, *(["--lazy"] if is_lazy else []))
        recorder.record_event("watcher", watcher=name, url=url)

    def record_line(self, line: Json) -> None:
        for change in line["changes"]:
            for row in (change["before"], change["after"]):
                for column in ("payload", "title", "created_at"):
                    (row or {}).pop(column, None)
        self.recorder.record_event("feed", watcher=self.name, url=self.url, line=line)
        self.cursor = line["cursor"]
        self.commit_ids.add(line["id"])

    def follow_feed(self, generator: random.Random) -> None:
        while not self.is_over:
            with Path(f"{self.name}.log").open("a") as log:
                self.process = process = subprocess.Popen(
                    [BINARY, "-C", self.name, "watch", "--since", self.cursor],
                    stdout=subprocess.PIPE,
                    stderr=log,
                    env={**os.environ, "ANABRANCH_DAEMON": "off"},
                )
            timer = threading.Timer(0.05 * 200 ** generator.random(), process.kill)
            timer.daemon = True
            timer.start()
            assert process.stdout
            for text in process.stdout:
                if text.endswith(b"\n"):
                    self.record_line(json.loads(text))
            self.recorder.record_event("watcher_exit", watcher=self.name, status=process.wait())
            timer.cancel()

    def stop_watching(self) -> None:
        self.is_over = True
        if self.process:
            self.process.kill()


class FollowingServer:
    """Runs `serve --follow --migrate`, and reads its rows with psql."""

    def __init__(self, recorder: Recorder, name: str, url: str, port: int, is_lazy: bool) -> None:
        self.recorder, self.name, self.port = recorder, name, port
        self.operations: set[int] = set()
        self.is_over = False
        recorder.run_as_admin(".", "clone", url, name, *(["--lazy"] if is_lazy else []))
        recorder.record_event("agent", agent=name, side="theirs", url=url, is_lazy=is_lazy)
        with Path(f"{name}.log").open("a") as log:
            self.process = subprocess.Popen(
                [
                    BINARY,
                    "-C",
                    name,
                    "serve",
                    "--follow",
                    "--migrate",
                    f"--listen=127.0.0.1:{port}",
                ],
                stdout=log,
                stderr=log,
                env={**os.environ, "ANABRANCH_DAEMON": "off", "ANABRANCH_SQL_PASSWORD": "secret"},
            )

    def observe_rows(self) -> None:
        url = f"postgresql://reader:secret@127.0.0.1:{self.port}"
        while not self.is_over:
            assert self.process.poll() is None, f"{self.name} has exited"
            begin, command = self.recorder.get_time(), ["psql", url, "--csv", "-Xc"]
            result = subprocess.run(
                [*command, render_observation(1)], capture_output=True, text=True, check=False
            )
            if result.returncode:
                self.recorder.record_event("wire_error", server=self.name, stderr=result.stderr)
            else:
                [row] = csv.DictReader(result.stdout.splitlines())
                fields = summarize_observation(row)
                self.recorder.record_event(
                    "observation", agent=self.name, begin=begin, current_as_of=None, **fields
                )
                self.operations = set(fields["operations"])
            time.sleep(0.2)

    def stop_serving(self) -> None:
        self.is_over = True
        self.process.kill()
