"""Prints this machine's CPU, disk, network and memory counters each second, as JSON Lines.

Run it on every machine of a `fleet` run, with its output in a file that is named NAME.host or
NAME.node. `time_table.py` reads those files.
"""

import json
import shutil
import sys
import time
from pathlib import Path

TICKS_PER_SECOND = 100
SECTOR_BYTES = 512


def read_fields(path: Path, start: int = 0) -> list[int]:
    return [int(field) for field in path.read_text().split("\n")[0].split()[start:]]


def read_used_memory_bytes() -> int:
    """Returns the memory that is neither free nor a cache that the kernel can drop."""
    lines = (line.split() for line in Path("/proc/meminfo").read_text().splitlines())
    kib = {name.rstrip(":"): int(value) for name, value, *_ in lines}
    cache_kib = kib["Buffers"] + kib["Cached"] - kib["Shmem"] + kib["SReclaimable"]
    return (kib["MemTotal"] - kib["MemFree"] - cache_kib) * 1024


def read_counters(directory: str) -> dict[str, float]:
    user, nice, system, idle, io_wait, irq, soft_irq, steal, *_ = read_fields(Path("/proc/stat"), 1)
    disks = [read_fields(path.parent / "stat") for path in Path("/sys/block").glob("*/device")]
    links = [path.parent / "statistics" for path in Path("/sys/class/net").glob("*/device")]
    return {
        "time": time.time(),
        "busy_seconds": (user + nice + system + irq + soft_irq) / TICKS_PER_SECOND,
        "io_wait_seconds": io_wait / TICKS_PER_SECOND,
        "stolen_seconds": steal / TICKS_PER_SECOND,
        "idle_seconds": idle / TICKS_PER_SECOND,
        "disk_seconds": max(disk[9] for disk in disks) / 1000,
        "disk_requests": sum(disk[0] + disk[4] for disk in disks),
        "read_bytes": sum(disk[2] for disk in disks) * SECTOR_BYTES,
        "written_bytes": sum(disk[6] for disk in disks) * SECTOR_BYTES,
        "sent_bytes": sum(read_fields(link / "tx_bytes")[0] for link in links),
        "received_bytes": sum(read_fields(link / "rx_bytes")[0] for link in links),
        "used_disk_bytes": shutil.disk_usage(directory).used,
        "used_memory_bytes": read_used_memory_bytes(),
    }


if __name__ == "__main__":
    while True:
        print(
            json.dumps(read_counters(sys.argv[1] if sys.argv[1:] else "."), separators=(",", ":"))
        )
        sys.stdout.flush()
        time.sleep(1 - time.time() % 1)
