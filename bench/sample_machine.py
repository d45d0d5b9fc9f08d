#!/usr/bin/env python3
"""Prints what a machine and its node process do, as one JSON line per interval. Linux only.

Each line has the interval's end in epoch milliseconds as "time", and the increase of each counter that has
changed. CPU counters are in clock ticks, and those of the node's threads are summed by name. timeline.py reads
the output.
"""

import argparse
import json
import re
import time
from collections import Counter
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SECTORS_PER_KIB = 2


def read_machine_counters(disk: str, interface: str) -> dict[str, int]:
    cpu_fields = Path("/proc/stat").read_text().split(maxsplit=len(CPU_STATES) + 1)
    counters = dict(zip(CPU_STATES, map(int, cpu_fields[1:])))
    disk_fields = [int(f) for f in Path(f"/sys/block/{disk}/stat").read_text().split()]
    counters["read_kib"] = disk_fields[2] // SECTORS_PER_KIB
    counters["written_kib"] = disk_fields[6] // SECTORS_PER_KIB
    counters["disk_ms"] = disk_fields[9]
    statistics = Path(f"/sys/class/net/{interface}/statistics")
    counters["sent_kib"] = int((statistics / "tx_bytes").read_text()) // 1024
    counters["sent_packets"] = int((statistics / "tx_packets").read_text())
    return counters


def read_thread_ticks(pid: int) -> dict[str, tuple[str, int]]:
    """Returns each thread's name without its number, and its CPU ticks, by thread id."""
    ticks = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            head, _, tail = (task / "stat").read_text().rpartition(")")
        except (FileNotFoundError, ProcessLookupError):
            continue  # The thread has ended.
        name = re.sub(r"[-# ]*\d[-\d]*$", "", head.partition("(")[2])
        ticks[task.name] = name, sum(map(int, tail.split()[11:13]))
    return ticks


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pid", type=int, help="the node's JVM")
    parser.add_argument("--disk", required=True, help="a name in /sys/block")
    parser.add_argument("--interface", required=True, help="a name in /sys/class/net")
    parser.add_argument("--interval", type=float, default=0.25, help="seconds")
    options = parser.parse_args()
    counters = read_machine_counters(options.disk, options.interface)
    thread_ticks = read_thread_ticks(options.pid)
    time.sleep(options.interval)
    while Path(f"/proc/{options.pid}").exists():
        previous_counters, previous_ticks = counters, thread_ticks
        end_millis = time.time_ns() // 1_000_000
        counters = read_machine_counters(options.disk, options.interface)
        thread_ticks = read_thread_ticks(options.pid)
        increases = Counter(counters) - Counter(previous_counters)
        for thread_id, (name, ticks) in thread_ticks.items():
            _, previous = previous_ticks.get(thread_id, (name, 0))
            increases["thread:" + name] += ticks - previous
        line = {"time": end_millis} | dict(+increases)
        print(json.dumps(line, separators=(",", ":")), flush=True)
        time.sleep(options.interval)


if __name__ == "__main__":
    main()
