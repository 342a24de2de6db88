"""The agents, which edit and sync one clone each."""

import itertools
import random
import threading
import time
from argparse import Namespace
from contextlib import suppress
from pathlib import Path
from typing import Any

from history import UNKNOWN_OUTCOMES
from machines import Host, Json, Recorder, run_shell
from schema import ISSUE_COUNT, render_observation, summarize_observation

# The default count and the description of each kind of agent.
AGENT_KINDS = {
    "sparse": (3, "lazy clones that skip half of their observations, and so miss their caches"),
    "lazy": (2, "lazy clones that make every observation"),
    "private": (1, "full clones with their own stores"),
    "shared": (10, "full clones on the stores of their hosts"),
}
operation_ids = itertools.count(1)


class Agent:
    """Has its own token, author name and side for --on-conflict."""

    def __init__(
        self, recorder: Recorder, host: Host, index: int, url: str, kind: str, options: Namespace
    ) -> None:
        """`kind` is a key of AGENT_KINDS, and `options` are those of the run."""
        self.recorder, self.host, self.url, self.kind = recorder, host, url, kind
        self.name, self.is_lazy = f"agent{index}", kind in ("lazy", "sparse")
        self.late_weight, self.totals_version = options.late_weight, options.totals_version
        self.random = random.Random(options.seed * 1000 + index)
        self.side = self.random.choice(["ours", "theirs"])
        self.version = 1
        self.is_finishing = False
        self.upgrade_time: float | None = None
        self.revertible_commits: list[tuple[int, str]] = []
        self.environment = {"HOME": host.home, "ANABRANCH_AUTHOR": self.name}
        self.read_token = self.create_token("read")
        restriction = ["--database", url.rpartition("/")[2]] if index % 3 else []
        token = self.create_token("write", "--author", self.name, *restriction)
        self.environment["ANABRANCH_TOKEN"] = token
        assert self.create_clone(self.directory) == "ok"
        recorder.record_event(
            "agent", agent=self.name, side=self.side, url=url, is_lazy=self.is_lazy
        )

    def create_clone(self, directory: str, *extra_options: str, kill_rate: float = 0.0) -> str:
        options = ["--lazy"] * self.is_lazy + ["--store", self.host.store] * (self.kind == "shared")
        options += self.random.choice([[], ["--ephemeral"]])
        arguments = ("clone", self.url, directory, *options, *extra_options)
        return self.run_command(*arguments, kill_rate=kill_rate, directory=".")[0]

    @property
    def directory(self) -> str:
        """A power loss can undo a move, so the path is looked up."""
        with suppress(OSError, StopIteration):
            return str(next(Path(self.host.name).glob(f"{self.name}-*")))
        return f"{self.host.name}/{self.name}-0"

    def create_token(self, role: str, *options: str) -> str:
        _, output = self.recorder.run_command(
            "token", "create", "--url", self.url, "--role", role, *options
        )
        return str(output["token"])

    def run_command(
        self, *arguments: str, kill_rate: float = 0.0, **labels: Any
    ) -> tuple[str, Json]:
        is_killed = not self.is_finishing and self.random.random() < kill_rate
        if kill_rate and not self.is_finishing and self.random.random() < 0.3:
            arguments += ("--retry-timeout", self.random.choice(["50ms", "500ms"]))
        token = {"ANABRANCH_TOKEN": self.read_token} if labels.get("is_unauthorized") else {}
        return self.recorder.run_command(
            "-C",
            labels.pop("directory", self.directory),
            *arguments,
            environment={**self.environment, **token},
            kill_after_s=0.002 * 40 ** self.random.random() if is_killed else None,
            agent=self.name,
            **labels,
        )

    def refresh_version(self) -> bool:
        """Returns whether the clone has reported its schema version."""
        code, output = self.run_command("status")
        self.version = output.get("schema_version", self.version)
        return code == "ok"

    def observe_rows(self, current_as_of: float | None = None) -> None:
        """The rows must include every push that was acknowledged before `current_as_of`."""
        # An observation reads all rows, so a lazy clone that makes each one rarely misses its cache.
        if self.kind == "sparse" and not self.is_finishing and self.random.random() < 0.5:
            return
        begin = self.recorder.get_time()
        query = render_observation(self.version, self.version >= self.totals_version)
        code, output = self.run_command("sql", query, "--schema-version", str(self.version))
        if code == "schema_version" and self.refresh_version():
            self.observe_rows(current_as_of)
        elif code == "ok":
            self.recorder.record_event(
                "observation",
                agent=self.name,
                begin=begin,
                current_as_of=current_as_of,
                version=self.version,
                **summarize_observation(output["rows"][0]),
            )

    def finish_sync(self, begin: float, code: str, is_pull: bool = True) -> str:
        if code == "ok" and is_pull:
            self.observe_rows(begin)
        elif code == "schema_version":
            self.upgrade_time = self.upgrade_time or begin + self.random.choice([0, 2, 2, 2, 15])
            if begin >= self.upgrade_time or self.is_finishing:
                command = self.random.choice(
                    [["migrate"], ["sync", "--migrate", "--on-conflict", self.side]]
                )
                self.run_command(*command, kill_rate=0.2)
                self.upgrade_time = None
            self.refresh_version()
        elif code != "ok":
            if code == "conflict":
                self.run_command("merge", "--abort")
            self.observe_rows()
        return code

    def sync_clone(self, verb: str = "sync", kill_rate: float = 0.08) -> str:
        begin = self.recorder.get_time()
        options = [] if verb == "push" else ["--on-conflict", self.side]
        code, _ = self.run_command(verb, *options, kill_rate=kill_rate, delivers=verb != "pull")
        return self.finish_sync(begin, code, verb != "push")

    def write_rows(
        self, *options: str, action: str = "commit", has_cell: bool = False, **labels: Any
    ) -> int:
        """Runs one operation, and returns its ID, or 0 if the command failed."""
        operation, begin = next(operation_ids), self.recorder.get_time()
        counter, delta = min(int(self.random.paretovariate(1)), 20), self.random.randint(1, 1000)
        issue = int(ISSUE_COUNT ** self.random.random())
        values = {"counter": counter, "delta": delta, "issue": issue}
        ledger: Json = {"id": operation, "payload": "NULL", **values}
        event: Json = {
            "operation": operation,
            "created_at": f"'2026-01-01T00:00:{operation % 60:02}Z'",
        }
        statements = [
            f"UPDATE counters SET n = n + {delta} WHERE id = {counter}",
            f"UPDATE issues SET views = views + 1 WHERE number = {issue}",
            f"INSERT INTO comments SELECT {operation}, id FROM issues WHERE number = {issue}",
        ]
        if self.random.random() < 0.04:
            ledger["payload"] = f"hex(randomblob({self.random.choice([2000, 20000, 100000])}))"
        if action in ("claim", "script"):
            statements.insert(0, "UPDATE tickets SET value = value + 1 WHERE id = 1")
            ledger["ticket"] = "(SELECT value FROM tickets WHERE id = 1)"
        if has_cell:
            ledger |= {
                "cell": counter,
                "previous": f"(SELECT value FROM cells WHERE id = {counter})",
            }
        ledger |= {"doubled": 2 * delta} if self.version >= 3 else {}
        event |= {"id": f"'e{operation}'"} if self.version < 2 else {}
        event |= {"successor": operation + 1} if self.version >= 4 else {}
        if self.version >= 3:
            statements.append(
                f"UPDATE issues SET comment_count = comment_count + 1 WHERE number = {issue}"
            )
        if self.version >= self.totals_version:
            statements.append("UPDATE totals SET n = n + 1 WHERE id = 1")
        for table, row in (("ledger", ledger), ("events", event)):
            statements.append(
                f"INSERT INTO {table} ({', '.join(row)}) VALUES ({', '.join(map(str, row.values()))})"
            )
        if has_cell:
            statements.append(f"UPDATE cells SET value = {operation} WHERE id = {counter}")
        if action in ("claim", "script"):
            statements.append("SELECT value AS ticket FROM tickets")
        if action != "uncommitted":
            options += ("--commit", f"operation {operation}")
        code, output = self.run_command(
            "sql",
            ";".join(statements),
            "--schema-version",
            str(self.version),
            *options,
            kill_rate=0.3 if action == "script" else 0.08,
            operation=operation,
            action=action,
            cell=counter if has_cell else None,
            values=values,
            **labels,
        )
        self.finish_sync(begin, code, "--sync" in options)
        if code == "ok" and action == "commit" and not has_cell:
            self.revertible_commits.append((operation, output["commit"]))
        return operation if code == "ok" else 0

    def reset_commit(self) -> None:
        """Resets a commit whose push was interrupted, perhaps by a power loss."""
        with self.host.run_step():
            if self.sync_clone() != "ok" or not (operation := self.write_rows(action="reset")):
                return
            self.run_command("push", kill_rate=0.8, delivers=True)
        time.sleep(self.random.choice([0, 0, 2]))
        with self.host.run_step():
            if self.random.random() < 0.4:
                self.run_command("reset", "--hard", "HEAD~1", resets=operation)
                return
            self.run_command("reset", "HEAD~1")
        self.finish_uncommitted_changes()

    def finish_uncommitted_changes(self) -> None:
        for _ in range(300):
            with self.host.run_step():
                if self.run_command("commit", "-m", "uncommitted changes")[0] == "ok":
                    return
                self.sync_clone()
            time.sleep(0.3)
        raise RuntimeError(f"{self.name} cannot commit in 300 attempts")

    def merge_branch(self) -> None:
        with self.host.run_step():
            branch = f"topic{next(operation_ids)}"
            if self.sync_clone() != "ok":
                return
            if self.run_command("switch", "-c", branch)[0] == "ok":
                self.write_rows(action="branch")
                self.run_command("sync", kill_rate=0.3)
        for arguments in (["switch", "main"], ["merge", branch, "--on-conflict", self.side]):
            for _ in range(100):
                with self.host.run_step():
                    if self.run_command(*arguments)[0] in ("ok", "not_found"):
                        break
                time.sleep(0.3)
        with self.host.run_step():
            self.run_command("branch", "-D", branch)

    def copy_clone(self) -> None:
        """Syncs a copy beside the original, and continues with one of them."""
        self.write_rows()
        copy = f"{self.host.name}/copy-{next(operation_ids)}"
        if run_shell(f"cp -a {self.directory} {copy} && sync -f {copy} && echo ok", check=False):
            thread = threading.Thread(target=self.sync_copy, args=[copy])
            thread.start()
            self.sync_clone()
            thread.join()
        run_shell(f"rm -rf {copy}", check=False)

    def sync_copy(self, directory: str) -> None:
        """Repeats a sync that has lost its output, because the copy is deleted with its outcomes."""
        for _ in range(30):
            code, _ = self.run_command("sync", "--on-conflict", self.side, directory=directory)
            if code not in (*UNKNOWN_OUTCOMES, "unavailable"):
                return
            time.sleep(0.3)

    def restore_clone(self) -> None:
        """Puts back files of the clone that hold a commit as unsent, after the remote has accepted it."""
        if self.sync_clone() != "ok" or not self.host.fault_lock.acquire(blocking=False):
            return
        backup, has_cell = f"{self.name}-backup", self.random.random() < 0.5
        if self.write_rows(has_cell=has_cell) and run_shell(
            f"cp -a {self.directory} {backup} && echo ok", check=False
        ):
            self.write_rows(has_cell=True)
            if self.sync_clone() == "ok":
                self.run_command(self.random.choice(["gc", "status"]))
                removal = self.random.choice(["true", f"rm -r {self.directory}/.anabranch"])
                run_shell(f"{removal}; cp -a {backup}/. {self.directory}; sync -f {self.directory}")
                self.recorder.record_event("restore", agent=self.name)
                self.revertible_commits.clear()
                if self.random.random() < 0.5:
                    self.run_command("reset", "HEAD~1")
        run_shell(f"rm -rf {backup}")
        self.host.fault_lock.release()

    def replace_clone(self, is_older: bool = False) -> None:
        """Discards a clone that has no work, as a sandbox does, and continues with a new one."""
        if self.sync_clone() != "ok" or not self.host.fault_lock.acquire(blocking=False):
            return
        try:
            status = self.run_command("status")[1]
            if status.get("dirty", True) or status["unpushed_commit_count"]:
                return
            begin, directory = self.recorder.get_time(), f"{self.host.name}/new-{self.name}"
            options = ["--schema-version", str(self.random.randint(1, self.version))] * is_older
            if any(self.create_clone(directory, *options, kill_rate=0.3) == "ok" for _ in range(3)):
                self.run_command("daemon", "stop" if self.is_lazy else "status")
                target = f"{self.host.name}/{self.name}-{next(operation_ids)}"
                run_shell(f"rm -rf {self.directory}; mv {directory} {target}; sync -f {target}")
                self.recorder.record_event("replace", agent=self.name)
                self.revertible_commits.clear()
                self.observe_rows(None if is_older else begin)
            run_shell(f"rm -rf {directory}")
        finally:
            self.host.fault_lock.release()

    def push_late_commit(self, has_cell: bool) -> None:
        self.replace_clone(is_older=True)
        if self.refresh_version() and self.write_rows(has_cell=has_cell):
            begin, options = self.recorder.get_time(), ("--migrate", "--on-conflict", self.side)
            self.finish_sync(
                begin, self.run_command("sync", *options, kill_rate=0.1, delivers=True)[0]
            )

    def wait_for_commit(self) -> None:
        begin, wait_s = self.recorder.get_time(), self.random.choice([0.05, 3])
        options = ("--wait", f"{wait_s * 1000:.0f}ms", "--on-conflict", self.side)
        self.finish_sync(begin, self.run_command("pull", *options, wait_s=wait_s)[0])

    def move_clone(self) -> None:
        target = f"{self.host.name}/{self.name}-{next(operation_ids)}"
        run_shell(f"mv {self.directory} {target} && sync -f {target}", check=False)

    def run_step(self) -> None:
        weights = {
            "commit": 14, "sync": 16, "commit_sync": 20, "claim": 6, "script": 10, "push": 4, "pull": 5,
            "revert": 2, "reset": 5, "branch": 1.5, "uncommitted": 3, "note": 2, "copy": 1.5, "move": 0.7,
            "parallel": 3, "unauthorized": 2, "gc": 0.7, "verify": 0.7, "absence": 0.5, "restore": 3,
            "wait": 3, "late": self.late_weight, "replace": 2 if self.is_lazy else 0.5, "complete": 0.3 if self.is_lazy else 0,
        }  # fmt: skip
        action = self.random.choices(list(weights), list(weights.values()))[0]
        if action == "reset":
            self.reset_commit()
        elif action == "branch":
            self.merge_branch()
        elif action == "absence":
            time.sleep(self.random.uniform(3, 10))
        else:
            with self.host.run_step():
                self.run_action(action)
            if action in ("uncommitted", "restore"):
                self.finish_uncommitted_changes()

    def run_action(self, action: str) -> None:
        has_cell = self.random.random() < 0.6
        if action == "commit":
            self.write_rows(has_cell=has_cell)
        elif action in ("sync", "push", "pull"):
            self.sync_clone(action)
        elif action == "commit_sync":
            self.write_rows("--sync", "--on-conflict", self.side, has_cell=has_cell, delivers=True)
        elif action in ("claim", "script") and self.sync_clone() == "ok":
            self.write_rows(
                "--push" if action == "claim" else "--on-remote",
                "--expect-rows",
                "1",
                action=action,
            )
        elif action == "revert" and self.revertible_commits:
            operation, commit = self.revertible_commits.pop()
            self.run_command("revert", commit, reverts=operation)
        elif action == "uncommitted":
            self.write_rows(action=action)
            self.sync_clone("pull")
        elif action == "note":
            note = next(operation_ids)
            self.run_command("sql", f"INSERT INTO notes VALUES ({note})", note=note)
        elif action == "copy":
            self.copy_clone()
        elif action == "restore":
            self.restore_clone()
        elif action == "replace":
            self.replace_clone()
        elif action == "late":
            self.push_late_commit(has_cell)
        elif action == "complete":
            self.run_command("fetch", "--complete", kill_rate=0.5)
        elif action == "wait":
            self.wait_for_commit()
        elif action == "move":
            self.move_clone()
        elif action == "parallel":
            threads = [
                threading.Thread(target=self.run_command, args=(verb, "--on-conflict", self.side))
                for verb in ("sync", "pull")
            ]
            for thread in threads:
                thread.start()
            self.write_rows(has_cell=has_cell)
            for thread in threads:
                thread.join()
        elif action == "unauthorized" and self.sync_clone() == "ok" and self.write_rows():
            self.run_command("sync", is_unauthorized=True)
        elif action in ("gc", "verify"):
            self.run_command(action)
