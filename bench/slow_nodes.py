#!/usr/bin/env python3
"""Times passes on a local cluster with slow nodes, with and without work balancing. Linux only.

Each node is pinned to two cores. A node of speed s is stopped for the share 1 - s of every 20 ms.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

DUTY_PERIOD_SECONDS = 0.02
CORES_PER_NODE = 2
TABLE = "slow_nodes"


def run_command(launcher: Path, command: str) -> Any:
    return json.loads(subprocess.check_output([launcher, *command.split(), "--json"]))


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


def run_and_undo_pass(options: argparse.Namespace, arguments: str) -> Any:
    result = run_command(
        options.launcher,
        f"bench --table {TABLE} --rows {options.rows} --seed {options.seed} --warmup-time 100ms"
        f" --idle-time 100ms --write-rate {50 * options.nodes} --read-rate {12 * options.nodes}"
        f" {arguments}",
    )["pass"]
    run_command(options.launcher, f"undo {TABLE} --pass {result['pass']}")
    return result


def compare_passes(options: argparse.Namespace) -> None:
    launcher: Path = options.launcher
    pids = [node["pid"] for node in run_command(launcher, "cluster status")["nodes"]]
    cores = sorted(os.sched_getaffinity(0))
    for index, pid in enumerate(pids):
        node_cores = ",".join(
            map(str, cores[CORES_PER_NODE * index :][:CORES_PER_NODE])
        )
        subprocess.check_output(["taskset", "-apc", node_cores, str(pid)])
    run_and_undo_pass(options, "--warmup-passes 1 --tuning balance=true")
    speeds_by_case = {
        "equal": [1.0] * len(pids),
        "one at 0.25": [1.0] * (len(pids) - 1) + [0.25],
        "0.5 to 1": [(1, 0.67, 0.83, 0.5)[node % 4] for node in range(len(pids))],
    }
    for case, speeds in speeds_by_case.items():
        seconds: dict[str, list[float]] = {"false": [], "true": []}
        for balance in list(seconds) * options.repeats:
            with throttle_nodes(pids, speeds):
                arguments = f"--skip-load --skip-checks --tuning balance={balance}"
                seconds[balance].append(
                    run_and_undo_pass(options, arguments)["seconds"]
                )
        for balance, times in seconds.items():
            print(
                f"{case:12} balance={balance:5} {statistics.median(times):6.2f} s"
                f" ({min(times):.2f} to {max(times):.2f})",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher", type=lambda path: Path(path).resolve())
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--rows", type=int, default=24_000_000)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--memory", default="3g")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        os.environ["FDREPAIR_CLUSTER"] = f"{directory}/cluster"
        os.environ[
            "FDREPAIR_NODE_JAVA_OPTS"
        ] = f"-XX:ActiveProcessorCount={CORES_PER_NODE}"
        try:
            command = f"cluster start --nodes {options.nodes} --memory {options.memory}"
            run_command(options.launcher, command)
            compare_passes(options)
        finally:
            run_command(options.launcher, "cluster stop")


if __name__ == "__main__":
    main()
