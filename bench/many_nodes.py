#!/usr/bin/env python3
"""Runs one machine's share of a cluster that has several nodes per machine, and kills some of them.

A test of a pass on 1,000 nodes, with 10 on each of 100 machines and the client on another:

    many_nodes.py hosts machines.txt > hosts.txt           # once; then `fdrepair cluster init`
    many_nodes.py run LAUNCHER --machine INDEX --data DIR  # on each machine, in the background
    fdrepair bench --rows 10000000 --seed 1 --table t --tuning balance=true
    fdrepair undo t --pass 1
    many_nodes.py kill --data DIR --mean-interval 1500     # on each machine, during the next command
    fdrepair bench --rows 10000000 --seed 1 --table t --tuning balance=true --skip-load

The variable FDREPAIR_CLUSTER names the cluster's directory. The benchmark checks the pass's result.
"""

import argparse
import contextlib
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

PORTS_PER_NODE = 3
POLL_SECONDS = 0.2
# The optimizing compilers of ten nodes would occupy both cores of a small machine.
NODE_JAVA_OPTIONS = "-XX:TieredStopAtLevel=1"


def print_hosts(options: argparse.Namespace) -> None:
    for machine in options.machines_file.read_text().split():
        for index in range(options.nodes_per_machine):
            print(f"{machine}:{options.base_port + PORTS_PER_NODE * index}")


def start_node(options: argparse.Namespace, node: int) -> subprocess.Popen[bytes]:
    command = [options.launcher, "node", "--id", str(node), "--memory", options.memory]
    with open(options.data / f"node-{node}.log", "ab") as log:
        process = subprocess.Popen(
            [*command, "--data-dir", options.data / f"node-{node}"],
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    (options.data / f"node-{node}.pid").write_text(str(process.pid))
    return process


def run_nodes(options: argparse.Namespace) -> None:
    """Restarts each node restart_delay seconds after its exit. SIGTERM or SIGINT kills all."""
    os.environ.setdefault("FDREPAIR_NODE_JAVA_OPTS", NODE_JAVA_OPTIONS)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    options.data.mkdir(parents=True, exist_ok=True)
    first_node = options.machine * options.nodes_per_machine
    nodes = range(first_node, first_node + options.nodes_per_machine)
    start_times = dict.fromkeys(nodes, time.monotonic())
    processes: dict[int, subprocess.Popen[bytes]] = {}
    try:
        while True:
            for node in nodes:
                if node in processes and processes[node].poll() is not None:
                    print(
                        f"node {node} exited with {processes.pop(node).returncode}",
                        flush=True,
                    )
                    (options.data / f"node-{node}.pid").unlink()
                    start_times[node] = time.monotonic() + options.restart_delay
                if node not in processes and time.monotonic() >= start_times[node]:
                    processes[node] = start_node(options, node)
            time.sleep(POLL_SECONDS)
    finally:
        for node, process in processes.items():
            os.killpg(process.pid, signal.SIGKILL)
            (options.data / f"node-{node}.pid").unlink()


def kill_nodes(options: argparse.Namespace) -> None:
    """Kills random nodes of run_nodes, as a Poisson process."""
    deadline = time.monotonic() + options.duration
    while True:
        delay = random.expovariate(1 / options.mean_interval)
        if time.monotonic() + delay > deadline:
            return
        time.sleep(delay)
        # The node may have exited by itself.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            pid_file = random.choice(list(options.data.glob("node-*.pid")))
            os.killpg(int(pid_file.read_text()), signal.SIGKILL)
            print(f"{time.strftime('%X')} killed {pid_file.stem}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    hosts = commands.add_parser("hosts", help="print the hosts file of the cluster")
    hosts.set_defaults(function=print_hosts)
    hosts.add_argument("machines_file", type=Path, help="one host name per line")
    hosts.add_argument("--base-port", type=int, default=7400)
    run = commands.add_parser("run", help="run this machine's nodes until SIGTERM")
    run.set_defaults(function=run_nodes)
    run.add_argument("launcher", type=Path)
    run.add_argument(
        "--machine", type=int, required=True, help="its line in machines_file, from 0"
    )
    run.add_argument("--memory", default="400m")
    run.add_argument("--restart-delay", type=float, default=10, help="seconds")
    kill = commands.add_parser("kill", help="kill this machine's nodes at random times")
    kill.set_defaults(function=kill_nodes)
    kill.add_argument("--mean-interval", type=float, required=True, help="seconds")
    kill.add_argument("--duration", type=float, default=300, help="seconds")
    for command in hosts, run:
        command.add_argument("--nodes-per-machine", type=int, default=10)
    for command in run, kill:
        command.add_argument(
            "--data", type=Path, required=True, help="for replicas and logs"
        )
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
