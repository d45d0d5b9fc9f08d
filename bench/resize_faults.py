#!/usr/bin/env python3
"""Grows and shrinks a cluster under the history check, while nodes are killed, paused and cut off.

Needs Linux, root, iproute2 and nftables. Each node has its own network namespace, and the script routes between them in
another one. It fails if a promise is broken, or if a second table's export, logs or exceptions change.
"""

import argparse
import collections
import hashlib
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

TABLE = "contacts"
ROW_COUNT = 200_000
ROUTER_ADDRESS = "203.0.113.1"
FAULT_SECONDS = 5
RESIZE_TIMEOUT_SECONDS = 1_200
PARTITION_FIELDS = {
    "partition": ["saddr", "daddr"],
    "outbound partition": ["saddr"],
    "inbound partition": ["daddr"],
}
FAULTS = ["kill", "pause", *PARTITION_FIELDS]


def run_shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def get_host(node: int) -> str:
    return f"198.51.100.{node + 1}"


class Cluster:
    def __init__(self, launcher: Path, directory: Path, memory: str) -> None:
        self.launcher = launcher
        self.directory = directory
        self.memory = memory
        self.namespaces: dict[int, subprocess.Popen[bytes]] = {}
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        os.environ["FDREPAIR_CLUSTER"] = str(directory / "cluster")
        run_shell(
            f"""ip link set lo up; ip address add {ROUTER_ADDRESS} dev lo
            echo 1 > /proc/sys/net/ipv4/ip_forward
            nft add table ip faults
            nft add chain ip faults forward '{{ type filter hook forward priority 0; }}'"""
        )

    def run_command(self, command: str) -> Any:
        """Repeats the command while the cluster is unavailable."""
        for _ in range(10):
            process = subprocess.run(
                [self.launcher, *command.split(), "--json"],
                capture_output=True,
                text=True,
                cwd=self.directory,
            )
            if process.returncode == 0:
                return json.loads(process.stdout)
            if process.returncode != 3:
                break
            time.sleep(1)
        raise RuntimeError(f"{command} failed: {process.stdout}{process.stderr}")

    def create_namespace(self, node: int) -> None:
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"],
            stdout=subprocess.PIPE,
        )
        self.namespaces[node] = holder
        assert holder.stdout and holder.stdout.readline()
        run_shell(
            f"""ip link add name node{node} type veth peer name eth0 netns {holder.pid}
            ip link set dev node{node} up; ip route add {get_host(node)} dev node{node}
            nsenter --net --target {holder.pid} sh -ec 'ip link set lo up; ip link set dev eth0 up
            ip address add {get_host(node)} dev eth0; ip route add default via {ROUTER_ADDRESS} dev eth0 onlink'"""
        )

    def start_node(self, node: int) -> None:
        if node not in self.namespaces:
            self.create_namespace(node)
        with open(self.directory / f"node-{node}.log", "ab") as log_file:
            self.processes[node] = subprocess.Popen(
                ["nsenter", "--net", f"--target={self.namespaces[node].pid}"]
                + [str(self.launcher), "node", f"--id={node}"]
                + [f"--data-dir={self.directory}/node-{node}"]
                + [f"--memory={self.memory}"],
                stdout=log_file,
                stderr=log_file,
            )

    def list_nodes(self) -> list[int]:
        """Omits the removed nodes, which have exited."""
        return [node for node, each in self.processes.items() if each.poll() is None]

    def inject_fault(self, fault: str, node: int) -> None:
        process = self.processes[node]
        if fault == "kill":
            process.kill()
            process.wait()
            time.sleep(FAULT_SECONDS)
            self.start_node(node)
        elif fault == "pause":
            process.send_signal(signal.SIGSTOP)
            time.sleep(FAULT_SECONDS)
            process.send_signal(signal.SIGCONT)
        else:
            # Clients are not forwarded, so they still reach the node.
            for field in PARTITION_FIELDS[fault]:
                run_shell(
                    f"nft add rule ip faults forward ip {field} {get_host(node)} drop"
                )
            time.sleep(FAULT_SECONDS)
            run_shell("nft flush chain ip faults forward")

    def is_balanced(self, node_count: int) -> bool:
        status = self.run_command("cluster status")
        return bool(
            status["ready"]
            and not status["misplaced_replicas"]
            and len(status["nodes"]) == node_count
            and 2 * status["shards"] >= 3 * node_count
        )

    def kill_processes(self) -> None:
        for process in [*self.processes.values(), *self.namespaces.values()]:
            process.kill()
            process.wait()


def create_table(cluster: Cluster) -> None:
    """Leaves a committed pass, an exception, and violations for the next pass."""
    for name, step, typo_period in ("rows.csv", 1, 97), ("feed.csv", 20, 3):
        lines = (
            f"{key},{key // 10},{name if key % typo_period == 0 else key // 10}\n"
            for key in range(0, ROW_COUNT, step)
        )
        (cluster.directory / name).write_text("id,zip,city\n" + "".join(lines))
    (cluster.directory / "rules.fd").write_text("zip -> city\n")
    cluster.run_command(f"load {TABLE} rows.csv --key id")
    cluster.run_command(f"rules set {TABLE} rules.fd")
    cluster.run_command(f"repair {TABLE}")
    decisions = cluster.run_command(f"decisions {TABLE} --pass 1 --limit 1")
    decision_id = decisions["decisions"][0]["id"]
    cluster.run_command(f"reject {TABLE} --pass 1 --decision {decision_id}")
    cluster.run_command(f"load {TABLE} feed.csv")


def hash_table(cluster: Cluster) -> dict[str, Any]:
    dry_run = cluster.run_command(f"repair {TABLE} --dry-run")["pass"]
    commands = {
        "export": f"export {TABLE}",
        "repair": f"log {TABLE} --pass 1",
        "reject": f"log {TABLE} --pass 2",
        "next pass": f"log {TABLE} --pass {dry_run}",
    }
    hashes = {"exceptions": cluster.run_command(f"exceptions {TABLE}")}
    for name, command in commands.items():
        cluster.run_command(f"{command} --output output.csv")
        lines = sorted((cluster.directory / "output.csv").read_bytes().splitlines())
        hashes[name] = len(lines), hashlib.sha256(b"\n".join(lines)).hexdigest()
    return hashes


def await_balance(cluster: Cluster, node_count: int) -> None:
    deadline = time.monotonic() + RESIZE_TIMEOUT_SECONDS
    while not cluster.is_balanced(node_count):
        if time.monotonic() > deadline:
            raise TimeoutError(f"not balanced after {RESIZE_TIMEOUT_SECONDS} s")
        time.sleep(1)


def resize_under_faults(cluster: Cluster, options: argparse.Namespace) -> None:
    generator = random.Random(options.seed)
    faults = itertools.cycle(generator.sample(FAULTS, len(FAULTS)))

    def finish_resize(node_count: int) -> None:
        start_time = time.monotonic()
        counts: collections.Counter[str] = collections.Counter()
        with ThreadPoolExecutor() as executor:
            balance = executor.submit(await_balance, cluster, node_count)
            while not balance.done() and counts.total() < options.max_faults:
                fault, node = next(faults), generator.choice(cluster.list_nodes())
                print(f"{time.strftime('%T')} {fault} of node {node}", flush=True)
                cluster.inject_fault(fault, node)
                counts[fault] += 1
                time.sleep(FAULT_SECONDS)
            balance.result()
        seconds = time.monotonic() - start_time
        print(f"{node_count} nodes after {seconds:.0f} s: {dict(counts)}", flush=True)
        if (actual_hashes := hash_table(cluster)) != expected_hashes:
            raise RuntimeError(f"expected {expected_hashes}, but got {actual_hashes}")

    expected_hashes = hash_table(cluster)
    print(expected_hashes, flush=True)
    new_nodes = range(3, options.peak_nodes)
    addresses = " ".join(f"--address {get_host(node)}:7400" for node in new_nodes)
    cluster.run_command(f"cluster add-node {addresses}")
    for node in new_nodes:
        cluster.start_node(node)
    finish_resize(options.peak_nodes)

    # The SQL connections of the history check know only the founding nodes.
    remaining_nodes = {generator.randrange(3), *generator.sample(new_nodes, 4)}
    leaving_nodes = " ".join(map(str, cluster.processes.keys() - remaining_nodes))
    cluster.run_command(f"cluster remove-node {leaving_nodes} --no-wait")
    finish_resize(len(remaining_nodes))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher", type=lambda path: Path(path).resolve())
    parser.add_argument("directory", type=lambda path: Path(path).resolve())
    parser.add_argument("--peak-nodes", type=int, default=30)
    parser.add_argument("--max-faults", type=int, default=20, help="per resize")
    parser.add_argument("--memory", default="192m")
    parser.add_argument("--rate", type=int, default=100, help="writes and reads")
    parser.add_argument("--seed", type=int, default=random.randrange(100_000))
    parser.add_argument("--is-isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.is_isolated:
        os.execvp(
            "unshare", ["unshare", "--net", sys.executable, *sys.argv, "--is-isolated"]
        )
    print(f"seed {options.seed}", flush=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    options.directory.mkdir()
    cluster = Cluster(options.launcher, options.directory, options.memory)
    checker = None
    try:
        hosts = "".join(f"{get_host(node)}:7400\n" for node in range(3))
        (options.directory / "hosts.txt").write_text(hosts)
        cluster.run_command("cluster init --hosts-file hosts.txt")
        for node in range(3):
            cluster.start_node(node)
        await_balance(cluster, 3)
        create_table(cluster)
        checker = subprocess.Popen(
            [os.path.join(os.environ["JAVA_HOME"], "bin/java"), "-Xmx2g"]
            + ["--enable-native-access=ALL-UNNAMED"]
            + ["-cp", f"{options.launcher.parent.parent}/lib/*"]
            + ["dev.fdrepair.testkit.fault.HistoryMain", "--until-end-of-input"]
            + [f"--cluster={options.directory}/cluster", f"--seed={options.seed}"]
            + [f"--writes-per-second={options.rate}", "--groups=500"]
            + [f"--reads-per-second={options.rate}"],
            stdin=subprocess.PIPE,
        )
        resize_under_faults(cluster, options)
        checker.communicate()
        sys.exit(checker.returncode)
    finally:
        if checker:
            checker.kill()
        cluster.kill_processes()


if __name__ == "__main__":
    main()
