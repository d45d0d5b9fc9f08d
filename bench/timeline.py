#!/usr/bin/env python3
"""Prints where the time of each traced job went, as Markdown tables.

Each directory belongs to one machine. It has node.log.xz, the log of a node that ran with -Dfdrepair.trace=true,
and samples*.xz, the output of sample_machine.py. The machines' clocks must agree.
"""

import argparse
import bisect
import json
import lzma
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median

from sample_machine import CPU_STATES

THREAD_PREFIXES_BY_USE = {
    "Compiler": ("C1 ", "C2 "),
    "Collector": ("GC ", "G1 ", "VM "),
    "Network threads": ("rpc",),
    "Requests and Raft": ("foreground", "timer", "sql"),
}
USES = (
    "Jobs",
    *THREAD_PREFIXES_BY_USE,
    "Other processes",
    "Stolen",
    "Disk wait",
    "Idle",
)
DELAY_CAUSES = ("Late start", "More CPU time", "Lookups", "Not running")


@dataclass
class Span:
    """One trace line. The times are epoch milliseconds."""

    machine: str
    fields: dict[str, str]

    def get_number(self, name: str) -> float:
        return float(self.fields.get(name, 0))

    def get_time(self, name: str) -> float:
        offset = 0 if name == "start" else self.get_number(name)
        return self.get_number("start") + offset


class Samples:
    """The samples of one machine, with CPU ticks grouped by USES."""

    def __init__(self, directory: Path) -> None:
        lines = {
            line["time"]: line
            for path in directory.glob("samples*.xz")
            for line in map(json.loads, lzma.open(path, "rt"))
        }
        self.times = sorted(lines)
        self.counters = [group_ticks(lines[time]) for time in self.times]

    def sum_counters(self, start: float, end: float) -> dict[str, float]:
        totals: dict[str, float] = defaultdict(float)
        index = max(1, bisect.bisect(self.times, start))
        while index < len(self.times) and self.times[index - 1] < end:
            first, last = self.times[index - 1], self.times[index]
            share = (min(end, last) - max(start, first)) / (last - first)
            for name, count in self.counters[index].items():
                totals[name] += share * count
            index += 1
        return totals


def group_ticks(sample: dict[str, int]) -> dict[str, int]:
    counters = Counter({n: c for n, c in sample.items() if not n.startswith("thread:")})
    node_ticks = 0
    for name, ticks in sample.items():
        if name.startswith("thread:"):
            uses = (
                use
                for use, prefixes in THREAD_PREFIXES_BY_USE.items()
                if name.removeprefix("thread:").startswith(prefixes)
            )
            counters[next(uses, "Jobs")] += ticks
            node_ticks += ticks
    for use, state in (("Stolen", "steal"), ("Disk wait", "iowait"), ("Idle", "idle")):
        counters[use] = counters.pop(state, 0)
    counters["Other processes"] = sum(counters[s] for s in CPU_STATES) - node_ticks
    return counters


def read_spans(directory: Path) -> list[Span]:
    return [
        Span(directory.name, dict(f.split("=", 1) for f in text.split()))
        for line in lzma.open(directory / "node.log.xz", "rt")
        if (text := line.partition(" Trace: ")[2])
    ]


def group_spans(
    spans: Iterable[Span], get_key: Callable[[Span], str]
) -> dict[str, list[Span]]:
    """Returns the groups in the order of their first start."""
    groups = defaultdict(list)
    for span in sorted(spans, key=lambda span: span.get_time("start")):
        groups[get_key(span)].append(span)
    return groups


def get_quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[round(share * (len(ordered) - 1))]


def print_table(header: Iterable[str], rows: list[list[str | float]]) -> None:
    names = list(header)
    print("| " + " | ".join(names) + " |\n|---|" + "--:|" * (len(names) - 1))
    for row in rows:
        cells = (f"{c:.1f}" if isinstance(c, float) else str(c) for c in row)
        print("| " + " | ".join(cells) + " |")
    print()


def measure_use(
    samples: Iterable[Samples], windows: list[tuple[float, float]]
) -> list[str | float]:
    """Returns the percentage of the machines' CPU time in windows, for each of USES."""
    totals: dict[str, float] = defaultdict(float)
    for machine in samples:
        for start, end in windows:
            for name, count in machine.sum_counters(start, end).items():
                totals[name] += count
    total_ticks = sum(totals[use] for use in USES) or 1
    return [round(100 * totals[use] / total_ticks) for use in USES]


def explain_delay(spans: list[Span]) -> list[float]:
    """Divides the lead of a round's median node over its last one among DELAY_CAUSES."""
    last = max(spans, key=lambda span: span.get_time("done"))

    def get_excess(name: str) -> float:
        return last.get_number(name) - median(span.get_number(name) for span in spans)

    cpu = get_excess("cpu") / max(1, last.get_number("workers"))
    lookups = get_excess("lookup_wait")
    return [get_excess("start"), cpu, lookups, get_excess("done") - cpu - lookups]


def print_rounds(spans: list[Span], samples: dict[str, Samples], key: str) -> None:
    """A phase's times are sums over its rounds, since each round waits for its last node."""
    # A node without workers waits for the whole job in one local span.
    last_round = max(span.get_number("round") for span in spans)
    spans = [
        span
        for span in spans
        if span.fields["kind"] != "local" or span.get_number("round") == last_round
    ]
    rounds = group_spans(spans, lambda span: span.fields["round"]).values()
    rounds_by_phase = defaultdict(list)
    for spans in rounds:
        rounds_by_phase[spans[0].fields.get(key, "")].append(spans)
    rounds_by_phase["All"] = list(rounds)
    time_rows, use_rows, delay_rows = [], [], []
    for phase, phase_rounds in rounds_by_phase.items():
        starts = [median(s.get_time("start") for s in spans) for spans in phase_rounds]
        ends_by_column = [
            [get_quantile((s.get_time(name) for s in r), share) for r in phase_rounds]
            for name, share in (("done", 0.5), ("done", 0.9), ("done", 1), ("end", 0.5))
        ]
        means = [
            sum(mean(s.get_number(name) for s in spans) for spans in phase_rounds) / 1e3
            for name in ("cpu", "late_cpu", "lookup_wait", "sent_kb")
        ]
        seconds = [(sum(ends) - sum(starts)) / 1e3 for ends in ends_by_column]
        row: list[str | float] = [phase, len(phase_rounds), *seconds, *means]
        time_rows.append(row)
        windows = list(zip(starts, ends_by_column[1]))
        use_rows.append([phase, *measure_use(samples.values(), windows)])
        delays = zip(*map(explain_delay, phase_rounds))
        last_machines: Counter[str] = Counter()
        for spans, end_of_most in zip(phase_rounds, ends_by_column[1]):
            last = max(spans, key=lambda span: span.get_time("done"))
            last_machines[last.machine] += int(last.get_time("done") - end_of_most)
        names = (
            f"{m} {millis / 1e3:.1f}" for m, millis in last_machines.most_common(3)
        )
        row = [phase, *(sum(cause) / 1e3 for cause in delays), ", ".join(names)]
        delay_rows.append(row)
    columns = ("Half", "90%", "Last", "Released", "CPU", "Late CPU", "Lookups", "MB")
    print_table(("Seconds", "Rounds", *columns), time_rows)
    print_table(("% of the cores, up to 90%", *USES), use_rows)
    print_table(("Why last, s", *DELAY_CAUSES, "Longest tails"), delay_rows)


def print_steps(spans: list[Span], samples: dict[str, Samples]) -> None:
    """Prints when the machines finished their last span of each phase."""
    origin = min(span.get_time("start") for span in spans)
    rows: list[list[str | float]] = []
    for phase, group in group_spans(spans, get_phase_name).items():
        start = group[0].get_time("start")
        ends = [
            max(span.get_time("end") for span in machine_spans)
            for machine_spans in group_spans(group, lambda span: span.machine).values()
        ]
        times = [start, *(get_quantile(ends, share) for share in (0.5, 0.9, 1))]
        last = max(group, key=lambda span: span.get_time("end")).machine
        use = measure_use(samples.values(), [(start, times[2])])
        rows.append(
            [phase, len(ends), *((t - origin) / 1e3 for t in times), last, *use]
        )
    columns = ("Machines", "Start", "Half", "90%", "Last", "Last machine")
    print_table(("Seconds; % of the cores", *columns, *USES), rows)


def get_phase_name(span: Span) -> str:
    return span.fields["job"] + " " + span.fields["phase"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path)
    parser.add_argument("--start", type=float, default=0, help="epoch seconds")
    parser.add_argument("--end", type=float, default=float("inf"))
    parser.add_argument("--by", default="step", help="the field that groups rounds")
    options = parser.parse_args()
    samples = {directory.name: Samples(directory) for directory in options.directories}
    spans = [
        span
        for directory in options.directories
        for span in read_spans(directory)
        if options.start <= span.get_number("start") / 1e3 < options.end
    ]
    jobs = group_spans(
        (span for span in spans if "round" in span.fields),
        lambda span: "{job} {id}, attempt {attempt}".format_map(span.fields),
    )
    for job, job_spans in jobs.items():
        print(f"## {job}, from {job_spans[0].get_time('start') / 1e3:.1f}\n")
        print_rounds(job_spans, samples, options.by)
    if steps := [span for span in spans if "round" not in span.fields]:
        print(f"## Steps, from {min(s.get_time('start') for s in steps) / 1e3:.1f}\n")
        print_steps(steps, samples)


if __name__ == "__main__":
    main()
