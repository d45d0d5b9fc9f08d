#!/usr/bin/env python3
"""Times dry runs of an indexed pass on a local cluster whose last node is killed, paused or slowed. Linux only.

Each fault comes at a share of the time of the preceding pass without one. In the cases "restart" and
"crash", all nodes get SIGTERM or SIGKILL in turn instead. The script fails if a rewrite log differs from the first.
"""

import argparse
import datetime
import functools
import hashlib
import os
import random
import signal
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from slow_nodes import pin_nodes, run_command, start_cluster, throttle_process

TABLE = "faults"
SLOW_SPEED = 0.25
PAUSE_SECONDS = 15
LOG_TIMEOUT_SECONDS = 600
Fault = Callable[[Path, list[int], threading.Event], None]


def kill_node(launcher: Path, pids: list[int], end_event: threading.Event) -> None:
    os.kill(pids[-1], signal.SIGKILL)


def slow_node(launcher: Path, pids: list[int], end_event: threading.Event) -> None:
    throttle_process(pids[-1], SLOW_SPEED, end_event)


def pause_node(launcher: Path, pids: list[int], end_event: threading.Event) -> None:
    os.kill(pids[-1], signal.SIGSTOP)
    end_event.wait(PAUSE_SECONDS)
    os.kill(pids[-1], signal.SIGCONT)


def restart_nodes(
    stop_signal: signal.Signals,
    launcher: Path,
    pids: list[int],
    end_event: threading.Event,
) -> None:
    stop_count = 0
    for pid in pids:
        stop_count += not end_event.is_set()
        os.kill(pid, stop_signal)
        while Path(f"/proc/{pid}/exe").exists():
            time.sleep(0.05)
        run_command(launcher, "cluster start")
    print(f"{stop_count} of {len(pids)} nodes got {stop_signal.name} during the pass")


FAULTS: dict[str, Fault] = {
    "kill": kill_node,
    "pause": pause_node,
    "slow": slow_node,
    "restart": functools.partial(restart_nodes, signal.SIGTERM),
    "crash": functools.partial(restart_nodes, signal.SIGKILL),
}


def run_pass(
    launcher: Path,
    pids: list[int],
    full: bool,
    fault: Fault | None = None,
    delay: float = 0,
) -> tuple[Any, float]:
    """Returns the pass and the command's seconds. Starts fault delay seconds after the command."""
    end_event = threading.Event()
    timer = threading.Timer(
        delay, fault or (lambda *_: None), (launcher, pids, end_event)
    )
    start_time = time.monotonic()
    timer.start()
    try:
        result = run_command(launcher, f"repair {TABLE} --dry-run" + " --full" * full)
        return result, time.monotonic() - start_time
    finally:
        end_event.set()
        timer.join()


def hash_log(launcher: Path, pass_number: int) -> str:
    with tempfile.TemporaryDirectory() as directory:
        file = Path(directory, "log.csv")
        run_command(launcher, f"log {TABLE} --pass {pass_number} --output {file}")
        return hashlib.sha256(
            b"".join(sorted(file.read_bytes().splitlines()))
        ).hexdigest()


def wait_for_log_line(launcher: Path, text: str, needs_all_nodes: bool) -> None:
    """Waits until the running process of each node, or of any, has logged text."""

    def has_logged(node: Any) -> bool:
        start_time = Path(f"{node['data_directory']}.pid").stat().st_mtime
        return any(
            datetime.datetime.fromisoformat(line.split()[0]).timestamp() > start_time
            for line in Path(f"{node['data_directory']}.log").read_text().splitlines()
            if text in line
        )

    nodes = run_command(launcher, "cluster status")["nodes"]
    deadline = time.monotonic() + LOG_TIMEOUT_SECONDS
    while not (all if needs_all_nodes else any)(map(has_logged, nodes)):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no line {text!r} after {LOG_TIMEOUT_SECONDS} s")
        time.sleep(1)


def run_cases(launcher: Path, options: argparse.Namespace) -> None:
    log_hashes = set()
    for case in options.cases * options.repeats:
        name, _, share = case.partition("@")
        run_command(launcher, "cluster start")
        pids = pin_nodes(launcher, options.cores)
        wait_for_log_line(launcher, "The warm-up is complete", needs_all_nodes=True)
        for _ in range(options.warmups + 1):
            reference, command_seconds = run_pass(launcher, pids, options.full)
        delay = command_seconds - (1 - float(share)) * reference["seconds"]
        result, _ = run_pass(launcher, pids, options.full, FAULTS[name], delay)
        print(
            f"{case} {launcher}: {result['seconds']:.1f} s against {reference['seconds']:.1f} s,"
            f" {result['attempts']} attempts, {result['plan']} plan",
            flush=True,
        )
        log_hashes |= {hash_log(launcher, each["pass"]) for each in (reference, result)}
        if len(log_hashes) > 1:
            raise RuntimeError(f"the case {case} has changed the rewrite log")
        if name == "slow":
            # The node would otherwise count as slow in the next case.
            restart_nodes(signal.SIGTERM, launcher, pids[-1:], threading.Event())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launchers", nargs="+", type=lambda path: Path(path).resolve())
    parser.add_argument(
        "--cases",
        nargs="+",
        metavar="{kill,pause,slow,restart,crash}@SHARE",
        default="kill@0.1 kill@0.5 kill@0.8 slow@0.1 slow@0.5 restart@0.1".split(),
    )
    parser.add_argument("--full", action="store_true", help="screen all rows")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--cores", type=int, default=2, help="per node")
    parser.add_argument("--rows", type=int, default=24_000_000)
    parser.add_argument("--error-rate", type=float, default=0.04)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--memory", default="3g")
    parser.add_argument(
        "--warmups", type=int, default=3, help="passes before each case"
    )
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    os.environ["FDREPAIR_NODE_JAVA_OPTS"] = f"-XX:ActiveProcessorCount={options.cores}"
    for launcher in options.launchers:
        with start_cluster(launcher, options):
            run_command(
                launcher,
                f"bench --table {TABLE} --rows {options.rows} --seed {options.seed}"
                f" -P error-rate={options.error_rate} --warmup-time 1s --idle-time 1s --write-rate 100 --read-rate 10"
                " --skip-checks",
            )
            run_command(launcher, f"undo {TABLE} --pass 1")
            wait_for_log_line(launcher, "Built the index", needs_all_nodes=False)
            run_cases(launcher, options)


if __name__ == "__main__":
    main()
