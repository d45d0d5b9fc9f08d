#!/usr/bin/env python3
"""Times the first and the nightly pass of each launcher on local clusters with slow nodes. Linux only.

Each node is pinned to cores of its own. A node of speed s is stopped for the share 1 - s of every 20 ms.
In the case "one-lost", the last node is killed during the nightly pass's inference.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

DUTY_PERIOD_SECONDS = 0.02
CASES: dict[str, Callable[[int, int], float]] = {
    "equal": lambda node, node_count: 1.0,
    "one-slow": lambda node, node_count: 0.25 if node == node_count - 1 else 1.0,
    "one-lost": lambda node, node_count: 1.0,
    "spread": lambda node, node_count: (1.0, 0.55, 0.85, 0.4, 1.0, 0.7)[node % 6],
}


def run_command(launcher: Path, command: str) -> Any:
    return json.loads(subprocess.check_output([launcher, *command.split(), "--json"]))


def run_benchmark(launcher: Path, command: str, lost_pid: int | None) -> Any:
    """Kills the process lost_pid when the second pass reports its inference."""
    with tempfile.TemporaryFile() as output:
        arguments = [str(launcher), *command.split(), "--json"]
        with subprocess.Popen(
            arguments, stdout=output, stderr=subprocess.PIPE, text=True
        ) as process:
            for line in process.stderr or []:
                print(line, end="", file=sys.stderr)
                if lost_pid and line.startswith("pass 2: inference"):
                    os.kill(lost_pid, signal.SIGKILL)
                    lost_pid = None
        if process.returncode:
            raise subprocess.CalledProcessError(process.returncode, arguments)
        if lost_pid:
            raise RuntimeError("pass 2 reported no inference phase; increase --rows")
        output.seek(0)
        return json.load(output)


def throttle_process(pid: int, speed: float, stop_event: threading.Event) -> None:
    while not stop_event.wait(DUTY_PERIOD_SECONDS * speed):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(DUTY_PERIOD_SECONDS * (1 - speed))
        os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def throttle_nodes(pids: list[int], speeds: list[float]) -> Iterator[None]:
    stop_event = threading.Event()
    threads = [
        threading.Thread(target=throttle_process, args=(pid, speed, stop_event))
        for pid, speed in zip(pids, speeds, strict=True)
        if speed < 1
    ]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()


def pin_nodes(launcher: Path, cores_per_node: int) -> list[int]:
    """Returns the process ids of the nodes."""
    pids = [node["pid"] for node in run_command(launcher, "cluster status")["nodes"]]
    cores = sorted(os.sched_getaffinity(0))
    for index, pid in enumerate(pids):
        core_list = ",".join(map(str, cores[cores_per_node * index :][:cores_per_node]))
        subprocess.check_output(["taskset", "-apc", core_list, str(pid)])
    return pids


@contextlib.contextmanager
def start_cluster(launcher: Path, options: argparse.Namespace) -> Iterator[list[int]]:
    """Yields the process ids of the pinned nodes."""
    with tempfile.TemporaryDirectory() as directory:
        os.environ["FDREPAIR_CLUSTER"] = f"{directory}/cluster"
        try:
            command = f"cluster start --nodes {options.nodes} --memory {options.memory}"
            run_command(launcher, command)
            yield pin_nodes(launcher, options.cores)
        finally:
            run_command(launcher, "cluster stop")


def format_pass(result: Any) -> str:
    phases = ", ".join(
        f"{phase['name']} {phase['seconds']:.1f}"
        f" (busy {phase['busy_seconds']:.1f} to {phase['max_busy_seconds']:.1f})"
        for phase in result["phases"]
    )
    return f"{result['seconds']:.1f} s, {result['plan']} plan: {phases}"


def run_night(launcher: Path, case: str, options: argparse.Namespace) -> None:
    speeds = [CASES[case](node, options.nodes) for node in range(options.nodes)]
    with start_cluster(launcher, options) as pids, throttle_nodes(pids, speeds):
        report = run_benchmark(
            launcher,
            f"bench --nightly --rows {options.rows} --seed {options.seed} --write-time 5s"
            f" --warmup-time 1s --idle-time 1s --write-rate {50 * options.nodes}"
            f" --read-rate {12 * options.nodes} --audit-rows 100000 --tuning balance=true",
            pids[-1] if case == "one-lost" else None,
        )
    for name in "first_pass", "nightly_pass":
        print(case, launcher, name, format_pass(report[name]["pass"]), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launchers", nargs="+", type=lambda path: Path(path).resolve())
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--cores", type=int, default=2, help="per node")
    parser.add_argument("--rows", type=int, default=24_000_000)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--memory", default="3g")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    os.environ["FDREPAIR_NODE_JAVA_OPTS"] = f"-XX:ActiveProcessorCount={options.cores}"
    for case in options.cases:
        for launcher in options.launchers * options.repeats:
            run_night(launcher, case, options)


if __name__ == "__main__":
    main()
