"""Measures how direct transfers of a given size and rate delay a small `fdatasync` on one disk.

Usage: python3 benchmarks/disk_interference.py DIRECTORY [SECONDS_FOR_EACH_CASE]
"""

import mmap
import os
import sys
import threading
import time
from pathlib import Path

FILE_BYTES = 256 << 20
SYNC_INTERVAL_SECONDS = 0.03
# The KiB of one transfer, the limit in MiB a second, and whether every other transfer is a read.
CASES = [
    (0, 0, False),
    (1024, 0, False),
    (256, 0, False),
    (64, 0, False),
    (1024, 110, False),
    (256, 110, False),
    (1024, 80, False),
    (256, 80, False),
    (256, 0, True),
    (256, 160, True),
]


def format_latencies(seconds: list[float]) -> str:
    ordered = sorted(seconds) or [0.0]
    ranks = [len(ordered) // 2, len(ordered) * 9 // 10, len(ordered) * 99 // 100, -1]
    return " / ".join(f"{ordered[rank] * 1000:.1f}" for rank in ranks)


def measure_syncs(path: Path, deadline: float, latencies: list[float]) -> None:
    with path.open("ab", buffering=0) as file:
        while (start := time.monotonic()) < deadline:
            file.write(bytes(4096))
            os.fdatasync(file.fileno())
            latencies.append(time.monotonic() - start)
            time.sleep(SYNC_INTERVAL_SECONDS)


def run_case(directory: Path, seconds: float, kib: int, rate: int, has_reads: bool) -> None:
    start = time.monotonic()
    syncs: list[float] = []
    transfers: list[float] = []
    thread = threading.Thread(
        target=measure_syncs, args=(directory / "synced", start + seconds, syncs)
    )
    thread.start()
    descriptor = os.open(directory / "bulk", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    buffer, byte_count = mmap.mmap(-1, max(kib, 4) << 10), 0
    buffer.write(os.urandom(len(buffer)))
    while kib and (transfer_start := time.monotonic()) < start + seconds:
        if has_reads and len(transfers) % 2:
            os.preadv(descriptor, [buffer], byte_count % FILE_BYTES)
        else:
            os.pwrite(descriptor, buffer, byte_count % FILE_BYTES)
        transfers.append(time.monotonic() - transfer_start)
        byte_count += len(buffer)
        if rate:
            time.sleep(max(0.0, transfer_start + len(buffer) / (rate << 20) - time.monotonic()))
    thread.join()
    os.close(descriptor)
    print(
        f"| {kib} | {rate or 'none'} | {has_reads} | {byte_count / seconds / (1 << 20):.0f} "
        f"| {format_latencies(transfers)} | {format_latencies(syncs)} |",
        flush=True,
    )


def main() -> None:
    directory, seconds = Path(sys.argv[1]), float(sys.argv[2]) if len(sys.argv) > 2 else 6.0
    print("| KiB | Limit | Reads | MiB/s | Transfer p50 / p90 / p99 / max, ms | Sync, the same |")
    for case in CASES:
        run_case(directory, seconds, *case)
    for name in ("bulk", "synced"):
        (directory / name).unlink()


if __name__ == "__main__":
    main()
