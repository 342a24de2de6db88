"""The nodes and hosts of a run, and the record of their commands."""

import fcntl
import json
import os
import random
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

Json = dict[str, Any]
BINARY = os.environ["ANABRANCH_BINARY"]
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
COMMAND_TIMEOUT_S = 120


def run_shell(command: str, check: bool = True) -> str:
    result = subprocess.run(command, shell=True, capture_output=True, text=True, check=False)
    if check and result.returncode:
        raise RuntimeError(f"{command}: {result.stderr}")
    return result.stdout


def send_signal(process_ids: list[int], signal_number: int) -> None:
    for process_id in process_ids:
        with suppress(ProcessLookupError):
            os.kill(process_id, signal_number)


def wait_until(condition: Callable[[], object], timeout_s: float = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after {timeout_s} s")
        time.sleep(0.05)


class Recorder:
    """Runs commands, and appends them and other events to record.jsonl."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.start_time = time.monotonic()

    def get_time(self) -> float:
        return round(time.monotonic() - self.start_time, 4)

    def record_event(self, kind: str, **fields: Any) -> None:
        with self.lock, Path("record.jsonl").open("a") as file:
            file.write(json.dumps({"kind": kind, "time": self.get_time(), **fields}) + "\n")

    def run_command(
        self,
        *arguments: str,
        environment: dict[str, str] | None = None,
        kill_after_s: float | None = None,
        **labels: Any,
    ) -> tuple[str, Json]:
        """Returns the JSON output with its error code, "ok", "killed", "timeout" or "crash"."""
        begin = self.get_time()
        process = subprocess.Popen(
            [BINARY, "--json", *arguments],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            env={**os.environ, **(environment or {})},
        )
        output: Json = {}
        stderr = ""
        try:
            stdout, stderr = process.communicate(timeout=kill_after_s or COMMAND_TIMEOUT_S)
            output = json.loads(stdout)
            code = output.get("error", {}).get("code", "ok")
        except subprocess.TimeoutExpired:
            process.send_signal(random.choice([signal.SIGKILL, signal.SIGTERM]))
            process.wait()
            code = "killed" if kill_after_s else "timeout"
        except ValueError:
            code = "crash"
            stderr += f" status {process.returncode}, stdout {stdout[:300]}"
        if process.returncode == -signal.SIGKILL and code == "crash":
            code = "killed"
        self.record_event(
            "command",
            arguments=[argument[:160] for argument in arguments],
            begin=begin,
            code=code,
            output={key: value for key, value in output.items() if key not in ("rows", "commits")},
            stderr=stderr[:1000],
            **labels,
        )
        return code, output


class Cluster:
    """Three voters on the loopback device of the run's network namespace."""

    def __init__(self) -> None:
        self.ports = [11001, 11002, 11003]
        addresses = ",".join(f"127.0.0.1:{port}" for port in self.ports)
        self.url = f"anabranch://{addresses}"
        run_shell("ip link set lo up; nft add table ip faults")
        run_shell("nft 'add chain ip faults input { type filter hook input priority 0; }'")
        run_shell(f"{BINARY} cluster init --data remote --addresses {addresses}")
        os.environ["ANABRANCH_TOKEN"] = Path("remote/admin.token").read_text().strip()
        self.processes = [self.spawn_node(index) for index in range(3)]
        wait_until(lambda: self.find_leader() is not None)

    def spawn_node(self, index: int) -> subprocess.Popen[bytes]:
        with Path(f"node{index + 1}.log").open("a") as log:
            arguments = [BINARY, "server", "--config", f"remote/node{index + 1}/config.toml"]
            return subprocess.Popen(arguments, stdout=log, stderr=log)

    def find_leader(self) -> int | None:
        command = f"{BINARY} --json remote status --url {self.url} --retry-timeout 2s"
        for node in json.loads(run_shell(command, check=False)).get("nodes", []):
            if node["role"] == "leader" and node["is_serving"]:
                return self.ports.index(int(node["address"].split(":")[1]))
        return None


class Host:
    """A shared store and its clones on one ext4 image. HOME identifies the host's processes."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.store = f"{name}/store"
        self.home = str(Path(f"{name}-home").absolute())
        self.is_open = threading.Event()
        self.step_count = 0
        self.fault_lock = threading.Lock()
        self.lock = threading.Lock()
        run_shell(f"mkdir {name} {self.home}; truncate -s 2G {name}.img")
        run_shell(f"mkfs.ext4 -q -m 0 -J size=16 -E nodiscard {name}.img")
        self.mount_disk()
        self.is_open.set()

    def mount_disk(self) -> None:
        run_shell(
            f"mount -o loop,discard,noinit_itable,errors=continue {self.name}.img {self.name}"
        )

    def list_processes(self) -> dict[int, str]:
        """Maps the ID of each of the host's processes to its command line."""
        processes = {}
        for path in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if f"HOME={self.home}".encode() in (path / "environ").read_bytes().split(b"\0"):
                    processes[int(path.name)] = (path / "cmdline").read_text().replace("\0", " ")
        return processes

    def list_background_processes(self) -> dict[int, str]:
        return {key: line for key, line in self.list_processes().items() if "--json" not in line}

    @contextmanager
    def run_step(self) -> Iterator[None]:
        while True:
            self.is_open.wait()
            with self.lock:
                if self.is_open.is_set():
                    self.step_count += 1
                    break
        try:
            yield
        finally:
            with self.lock:
                self.step_count -= 1

    @contextmanager
    def exclude_steps(self) -> Iterator[None]:
        """Lets no new step start. The running ones continue."""
        with self.lock:
            self.is_open.clear()
        try:
            yield
        finally:
            self.is_open.set()

    def kill_processes(self) -> bool:
        """Returns whether the host had no process and no running step."""
        process_ids = list(self.list_processes())
        send_signal(process_ids, signal.SIGKILL)
        return not process_ids and not self.step_count

    def unmount_disk(self) -> bool:
        self.kill_processes()
        run_shell(f"umount {self.name}", check=False)
        return not run_shell(f"losetup -j {self.name}.img")

    def cut_power(self) -> None:
        """Kills every process, and discards the writes that were not synced."""
        with self.exclude_steps():
            send_signal(list(self.list_processes()), signal.SIGSTOP)
            descriptor = os.open(self.name, os.O_RDONLY)
            fcntl.ioctl(
                descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            )
            os.close(descriptor)
            wait_until(self.kill_processes)
            wait_until(self.unmount_disk)
            self.mount_disk()
