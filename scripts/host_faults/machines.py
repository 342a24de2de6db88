"""The hosts of a run, and the record of their commands."""

import fcntl
import json
import os
import random
import signal
import socket
import struct
import subprocess
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

Json = dict[str, Any]
BINARY = str(Path(os.environ["ANABRANCH_BINARY"]).absolute())
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
COMMAND_TIMEOUT_S = 120
PORT_BLOCK_SIZE = 32
BASE_PORTS = range(1024, 9216, PORT_BLOCK_SIZE)


def run_shell(command: str, check: bool = True) -> str:
    result = subprocess.run(command, shell=True, capture_output=True, text=True, check=False)
    if check and result.returncode:
        raise RuntimeError(f"{command}: {result.stderr}")
    return result.stdout


def enter_directory(directory: Path) -> None:
    """Creates the directory of a run, and confines the files of its commands to it."""
    directory.mkdir(parents=True)
    os.chdir(directory)
    os.environ.update(HOME=str(Path.cwd()), TMPDIR=str(Path.cwd()), RAYON_NUM_THREADS="2")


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


class PortReservation:
    """Locks a block of free loopback ports while it exists. See docs/internals/testing.md."""

    def __init__(self) -> None:
        directory = Path(f"/dev/shm/anabranch-test-ports-{os.geteuid()}")
        directory.mkdir(exist_ok=True)
        for base_port in random.sample(BASE_PORTS, len(BASE_PORTS)):
            self.ports = range(base_port, base_port + PORT_BLOCK_SIZE)
            self.lock = (directory / str(base_port)).open("w")
            with suppress(OSError):
                fcntl.flock(self.lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                for port in self.ports:
                    socket.create_server(("127.0.0.1", port)).close()
                return
            self.lock.close()
        raise RuntimeError(f"no block of ports in {BASE_PORTS} is free")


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

    def start_thread(self, function: Callable[..., None], *arguments: object) -> threading.Thread:
        """Runs `function` in a thread, and records its exception as a violation."""

        def run_function() -> None:
            try:
                function(*arguments)
            except Exception:  # noqa: BLE001 (the checker reports it)
                self.record_event("violation", message=traceback.format_exc())

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        return thread

    def run_as_admin(
        self, directory: str, *arguments: str, home: str = "", attempt_count: int = 30
    ) -> Json:
        """Repeats the command while the remote is unavailable. It must then succeed.

        It uses a fetch daemon only with the `home` of a host, which can then end that process.
        """
        environment = {"HOME": home} if home else {"ANABRANCH_DAEMON": "off"}
        # An injected fault of the clones must reach only the agents, whose failures are recorded.
        environment["ANABRANCH_INJECTED_FAULT"] = ""
        for _ in range(attempt_count):
            code, output = self.run_command("-C", directory, *arguments, environment=environment)
            if code != "unavailable":
                break
        assert code == "ok", (arguments, output)
        return output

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
            # The clone does not repeat an outcome that the command has printed.
            with suppress(subprocess.TimeoutExpired, ValueError):
                output = json.loads(process.communicate(timeout=COMMAND_TIMEOUT_S)[0])
        except ValueError:
            code = "crash"
            stderr += f" status {process.returncode}, stdout {stdout[:300]}"
        if process.returncode == -signal.SIGKILL and code == "crash":
            code = "killed"
        omitted_keys = ("commits",) if "operation" in labels else ("rows", "commits")
        self.record_event(
            "command",
            arguments=[argument[:160] for argument in arguments],
            begin=begin,
            code=code,
            output={key: value for key, value in output.items() if key not in omitted_keys},
            stderr=stderr[:1000],
            **labels,
        )
        return code, output


class DiskImage:
    """An ext4 image that is mounted on the existing `directory`."""

    def __init__(self, directory: str) -> None:
        self.directory, self.file = directory, f"{directory}.img"
        run_shell(f"truncate -s 3G {self.file}")
        run_shell(f"mkfs.ext4 -q -m 0 -J size=16 -E nodiscard {self.file}")
        self.mount_image()

    def mount_image(self) -> None:
        options = "loop,discard,noinit_itable,errors=continue"
        run_shell(f"mount -o {options} {self.file} {self.directory}")

    def discard_unsynced_writes(self, kill_users: Callable[[], bool]) -> None:
        """`kill_users` kills the processes that use the image, and returns whether there was none."""
        descriptor = os.open(self.directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

        def unmount_image() -> bool:
            kill_users()
            run_shell(f"umount {self.directory}", check=False)
            return not run_shell(f"losetup -j {self.file}")

        wait_until(kill_users)
        wait_until(unmount_image)
        self.mount_image()


class Host:
    """A shared store and its clones, optionally on an ext4 image. HOME identifies its processes."""

    def __init__(self, name: str, has_image: bool) -> None:
        self.name = name
        self.store = f"{name}/store"
        self.home = str(Path(f"{name}-home").absolute())
        self.is_open = threading.Event()
        self.step_count = 0
        self.fault_lock = threading.Lock()
        self.lock = threading.Lock()
        run_shell(f"mkdir {name} {self.home}")
        self.image = DiskImage(name) if has_image else None
        self.is_open.set()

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

    def cut_power(self) -> None:
        """Kills every process, and discards the writes that were not synced."""
        assert self.image
        with self.exclude_steps():
            send_signal(list(self.list_processes()), signal.SIGSTOP)
            self.image.discard_unsynced_writes(self.kill_processes)
