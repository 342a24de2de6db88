"""Plots the output directories of `fleet` runs as SVG. Equal input gives equal bytes.

As in the report of `fleet`, a failed sync ranks above every latency, and version refusals and syncs
that were due during the clone's own upgrade have no latency.
"""

import argparse
import bisect
import csv
import json
import math
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter

IMAGE_DIRECTORY = Path(__file__).resolve().parents[1] / "docs" / "images"
# Each curve has this many points, so the file size does not depend on the sample count.
INTERVAL_COUNT = 150
# A rolling window is long enough for this many samples, unless that exceeds its share of the run.
WINDOW_SAMPLE_COUNT = 200
MAX_WINDOW_SHARE = 0.1
PERCENTILE_COLORS = {99: "#d55e00", 50: "#0072b2"}
VERSION_COLORS = {1: "#c8c8c8", 2: "#7fc4ad", 3: "#00795a"}


@dataclass(frozen=True, order=True)
class Sample:
    due_seconds: float
    sample_class: str
    latency_ms: float
    schema_version: int


class Run:
    """The samples and the workload in an `--output` directory of `fleet` or `fleet check`."""

    def __init__(self, directory: Path) -> None:
        self.report: dict[str, Any] = json.loads((directory / "report.json").read_text())
        self.workload: dict[str, Any] = self.report["workload"]
        self.directory = directory

    def read_samples(self) -> list[Sample]:
        with (self.directory / "samples.csv").open(newline="") as file:
            return sorted(
                Sample(
                    float(row["due_seconds"]),
                    row["class"],
                    math.inf if row["class"] == "Failed" else float(row["latency_ms"]),
                    int(row["schema_version"]),
                )
                for row in csv.DictReader(file)
            )

    def describe_fleet(self) -> str:
        return f"{self.workload['clone_count']:,} clones, {self.workload['row_count']:,} rows"

    def describe_daemons(self) -> str:
        return f"{'with' if self.workload['has_fetch_daemons'] else 'without'} fetch --follow"


def read_remote_upgrades(directory: Path) -> list[tuple[int, float, float]]:
    """Return the version, start and end of each successful `push --upgrade`, in run seconds."""
    start_time = json.loads((directory / "host-0.summary").read_text())["start_time"]
    records = map(json.loads, (directory / "host-0.jsonl").read_text().splitlines())
    return [
        (row["schema_version"], (row["start"] - start_time) / 1e6, (row["end"] - start_time) / 1e6)
        for row in records
        if row["operation"] == "switch" and row["outcome"] == "success"
    ]


def select_windows(samples: list[Sample], ends: list[float], width: float) -> list[list[Sample]]:
    """Return the sorted `samples` that were due in the `width` seconds before each of `ends`."""

    def find_index(seconds: float) -> int:
        return bisect.bisect_left(samples, seconds, key=lambda sample: sample.due_seconds)

    return [samples[find_index(end - width) : find_index(end)] for end in ends]


def compute_percentile(samples: list[Sample], percent: int) -> float:
    latencies = sorted(sample.latency_ms for sample in samples)
    return latencies[math.ceil(len(latencies) * percent / 100) - 1] if latencies else math.nan


def set_latency_axis(axes: Axes, latencies: Sequence[float], target_ms: float) -> float:
    """Draw a log axis and the target line. Return the height that stands for a failed sync."""
    finite = [target_ms, *(latency for latency in latencies if 0 < latency < math.inf)]
    lower, upper = min(finite) / 1.5, max(finite) * 3
    axes.set(yscale="log", ylim=(lower, upper), ylabel="Sync latency (ms)")
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5) if upper < 2000 * lower else (1,)))
    axes.yaxis.set_major_formatter("{x:,.10g}")
    axes.yaxis.set_minor_formatter(NullFormatter())
    axes.grid(axis="y", color="0.92")
    axes.axhline(target_ms, color="black", linestyle="--", label=f"p99 target, {target_ms:g} ms")
    return upper


def mark_upgrade(axes: Axes, version: int, start: float, end: float) -> None:
    color, transform = VERSION_COLORS[3], axes.get_xaxis_transform()
    axes.axvspan(start, end, color=color, alpha=0.12, linewidth=0)
    axes.axvline(end, color=color, linewidth=0.8)
    axes.text(end, 1.02, f"v{version}", color=color, ha="center", transform=transform)


def mark_misses(axes: Axes, positions: list[float], miss_height: float, label: str) -> None:
    if positions:
        heights = [miss_height] * len(positions)
        axes.plot(positions, heights, "x", color="crimson", clip_on=False, label=label)


def plot_timeline(figure: Figure, options: argparse.Namespace) -> None:
    run = Run(options.directory)
    samples = run.read_samples()
    timed = [sample for sample in samples if sample.sample_class in ("Synced", "Failed")]
    duration = run.workload["duration_seconds"]
    interval = duration / INTERVAL_COUNT
    ends = [(index + 1) * interval for index in range(INTERVAL_COUNT)]
    window_share = min(WINDOW_SAMPLE_COUNT / len(timed), MAX_WINDOW_SHARE)
    window_seconds = max(interval, duration * window_share)
    axes, version_axes = figure.subplots(2, sharex=True, height_ratios=(5, 1))

    maxima = [compute_percentile(it, 100) for it in select_windows(timed, ends, interval)]
    windows = select_windows(timed, ends, window_seconds)
    curves = {
        percent: [compute_percentile(window, percent) for window in windows]
        for percent in PERCENTILE_COLORS
    }
    miss_height = set_latency_axis(axes, maxima + curves[50] + curves[99], options.target)
    axes.plot(ends, maxima, ".", color="0.6", markersize=3, label=f"slowest in {interval:.2g} s")
    for percent, curve in curves.items():
        heights = [min(latency, miss_height) for latency in curve]
        label = f"p{percent} over {window_seconds:.1f} s"
        axes.plot(ends, heights, color=PERCENTILE_COLORS[percent], label=label)
    misses = [end for end, latency in zip(ends, maxima) if math.isinf(latency)]
    mark_misses(axes, misses, miss_height, f"{run.report['failed_sync_count']:,} failed")
    for upgrade in read_remote_upgrades(options.records or options.directory):
        mark_upgrade(axes, *upgrade)
    for seconds in options.failure_at:
        axes.axvline(
            seconds, color="crimson", linestyle=":", label=f"leader failure, {seconds:g} s"
        )

    intervals = select_windows(samples, ends, interval)
    rates = [
        [sum(it.schema_version == version for it in members) / interval for members in intervals]
        for version in VERSION_COLORS
    ]
    labels = [f"clone at v{version}" for version in VERSION_COLORS]
    version_axes.stackplot(ends, rates, colors=list(VERSION_COLORS.values()), labels=labels)
    version_axes.set(xlim=(0, duration), ylabel="Syncs/s", xlabel="Scheduled start (s)")
    p50, p99 = (compute_percentile(timed, percent) for percent in (50, 99))
    figure.suptitle(
        f"{run.describe_fleet()}, {run.workload['syncs_per_hour']:,} syncs an hour,"
        f" {run.describe_daemons()}: p50 {p50:,.1f} ms, p99 {p99:,.1f} ms"
    )


def plot_load(figure: Figure, options: argparse.Namespace) -> None:
    """Draw one pair of curves for each fleet size and `--follow` setting."""
    runs = sorted(map(Run, options.directories), key=lambda run: run.workload["syncs_per_hour"])
    fleets = sorted({run.describe_fleet() for run in runs})
    series: dict[str, list[Run]] = {}
    for run in runs:
        prefix = f"{run.describe_fleet()}, " if len(fleets) > 1 else ""
        series.setdefault(prefix + run.describe_daemons(), []).append(run)

    def get_latency(run: Run, percent: int) -> float:
        return run.report["sync"][f"p{percent}_ms"] or math.inf

    axes = figure.add_subplot(xscale="log", xlabel="Syncs an hour")
    latencies = [get_latency(run, percent) for run in runs for percent in PERCENTILE_COLORS]
    miss_height = set_latency_axis(axes, latencies, options.target)
    for index, (name, members) in enumerate(sorted(series.items())):
        rates = [run.workload["syncs_per_hour"] for run in members]
        line_format = ("o-", "s:", "^-.", "v--")[index]
        for percent, color in PERCENTILE_COLORS.items():
            heights = [min(get_latency(run, percent), miss_height) for run in members]
            axes.plot(rates, heights, line_format, color=color, label=f"p{percent}, {name}")
    rates = [run.workload["syncs_per_hour"] for run in runs]
    misses = [rate for rate, run in zip(rates, runs) if math.isinf(get_latency(run, 99))]
    mark_misses(axes, misses, miss_height, "over 1% failed")
    axes.set_xticks(sorted(set(rates)))
    axes.set_xticks([], minor=True)
    axes.xaxis.set_major_formatter("{x:,.0f}")
    figure.suptitle(f"Syncs during a rollout: {'; '.join(fleets)}")


def main() -> None:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--target", type=float, required=True, metavar="MS", help="p99 target")
    common.add_argument("--output", type=Path, help="default: docs/images/sync-PLOT.svg")
    parser = argparse.ArgumentParser(description=__doc__)
    plots = parser.add_subparsers(dest="plot", required=True)
    timeline = plots.add_parser("timeline", parents=[common], help="latency through one run")
    timeline.add_argument("directory", type=Path)
    timeline.add_argument("--records", type=Path, help="host 0's --output, after `fleet check`")
    timeline.add_argument(
        "--failure-at",
        type=float,
        action="append",
        default=[],
        metavar="SECONDS",
        help="time of a leader failure since the start of the run; repeatable",
    )
    load = plots.add_parser("load", parents=[common], help="latency against the rate of each run")
    load.add_argument("directories", type=Path, nargs="+")
    options = parser.parse_args()

    matplotlib.rc("svg", hashsalt="anabranch", fonttype="none")
    matplotlib.rc("font", size=9, **{"sans-serif": ["DejaVu Sans"]})
    matplotlib.rc("lines", linewidth=1.2, markersize=4)
    matplotlib.rc("axes.spines", top=False, right=False)
    figure = Figure(figsize=(9, 4.8), layout="constrained")
    (plot_timeline if options.plot == "timeline" else plot_load)(figure, options)
    figure.legend(loc="outside lower center", ncols=3, frameon=False)
    path = options.output or IMAGE_DIRECTORY / f"sync-{options.plot}.svg"
    path.parent.mkdir(parents=True, exist_ok=True)
    figure.savefig(path, metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
