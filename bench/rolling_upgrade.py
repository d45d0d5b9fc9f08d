#!/usr/bin/env python3
"""Upgrades a local cluster node by node between two checkouts, goes back, upgrades again and finalizes.

The history check of the previous release runs throughout. At each stage a new table gets feeds, passes, undos, a purge and a
backup. The script fails if a promise is broken, or if any output of an earlier stage's table changes. Needs psql.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

NODE_COUNT = 4
ROW_COUNT = 3_000
COMMAND_TIMEOUT_SECONDS = 300
FEED_OPTIONS = "--delete-if op=d --if-newer lsn --unchanged-value SAME"
QUERIES = [
    "SELECT zip, count(*), min(city) FROM {0} GROUP BY zip ORDER BY zip",
    "SELECT id, count(*) OVER (PARTITION BY city) FROM {0} ORDER BY id",
    "SELECT count(*) FROM {0} a JOIN {0} b ON a.zip = b.zip AND a.city <> b.city",
]


class Cluster:
    def __init__(self, directory: Path, launcher: Path) -> None:
        self.directory = directory
        self.launcher = launcher
        os.environ["FDREPAIR_CLUSTER"] = str(directory / "cluster")
        os.environ["PGPASSFILE"] = str(directory / "cluster/pgpass")

    def run_command(self, command: str, launcher: Path | None = None) -> Any:
        process = subprocess.run(
            [launcher or self.launcher, *command.split(), "--json"],
            capture_output=True,
            text=True,
            cwd=self.directory,
            timeout=COMMAND_TIMEOUT_SECONDS,
        )
        if process.returncode != 0:
            sys.exit(f"{command} failed: {process.stdout} {process.stderr}")
        return json.loads(process.stdout)

    def run_sql(self, node: int, statement: str) -> str:
        pgpass = Path(os.environ["PGPASSFILE"]).read_text().splitlines()
        ports = sorted({line.split(":")[1] for line in pgpass if line.count(":") > 3})
        command = f"psql -XAt -h 127.0.0.1 -p {ports[node]} -U admin -d fdrepair -c"
        return subprocess.check_output(
            [*command.split(), statement], text=True, timeout=COMMAND_TIMEOUT_SECONDS
        )

    def restart_nodes(self, nodes: range, launcher: Path) -> None:
        for node in nodes:
            pid = self.run_command("cluster status")["nodes"][node]["pid"]
            os.kill(pid, signal.SIGTERM)
            while Path(f"/proc/{pid}/cwd").exists():
                time.sleep(0.1)
            self.run_command("cluster start", launcher)

    def load_lines(self, table: str, lines: list[str], options: str) -> None:
        (self.directory / "input.csv").write_text("\n".join(lines) + "\n")
        self.run_command(f"load {table} input.csv {options}")

    def read_output(self, command: str) -> list[str]:
        self.run_command(f"{command} --output output.csv")
        return sorted((self.directory / "output.csv").read_text().splitlines())


def create_table(cluster: Cluster, table: str) -> None:
    rows = [
        f"{row},zip{row // 10},{'typo' if row % 50 == 0 else f'city{row // 10}'},name{row},1"
        for row in range(ROW_COUNT)
    ]
    cluster.load_lines(table, ["id,zip,city,name,lsn", *rows], "--key id")
    (cluster.directory / "rules.fd").write_text("zip -> city\n")
    cluster.run_command(f"rules set {table} rules.fd")
    for night in (2, 3, 4):
        events = [
            event
            for row in range(night, ROW_COUNT, 14)
            for event in (
                f"{row},SAME,SAME,feed{night},{10 * night},{'d' if row % 3 else 'u'}",
                f"{row},zip{row // 10},city{row // 10},SAME,{10 * night + row % 5 - 2},u",
            )
        ]
        cluster.load_lines(table, ["id,zip,city,name,lsn,op", *events], FEED_OPTIONS)
        cluster.run_sql(
            night % NODE_COUNT,
            f"UPDATE {table} SET name = 'edit{night}' WHERE zip = 'zip{night}'",
        )
    cluster.run_command(f"undo {table} --load 4")
    cluster.run_command(f"undo {table} --load 3")
    cluster.run_command(f"alter {table} --add-columns note")
    cluster.run_sql(0, f"CREATE INDEX ON {table} (name)")
    cluster.run_command(f"delete {table} 51 --purge")
    cluster.run_command(f"repair {table}")
    cluster.run_command(f"backup --output {cluster.directory / table}")


def read_outputs(cluster: Cluster, table: str, node: int) -> list[Any]:
    return [
        cluster.read_output(f"export {table}"),
        cluster.read_output(f"log {table} --pass 2"),
        [load["load"] for load in cluster.run_command(f"loads {table}")["loads"]],
        *(cluster.run_sql(node, query.format(table)) for query in QUERIES),
    ]


def run_stage(cluster: Cluster, name: str, outputs_by_table: dict[str, Any]) -> None:
    """The leaders move, so that the reads also compare replicas of different builds."""
    print(f"stage {name}", flush=True)
    create_table(cluster, name)
    outputs_by_table[name] = read_outputs(cluster, name, 0)
    node = len(outputs_by_table) % NODE_COUNT
    cluster.run_command(f"cluster maintenance --node {node}")
    previous_table = list(outputs_by_table)[-2:][0]
    cluster.run_command(
        f"restore --input {cluster.directory / previous_table} --table {previous_table} --as copy"
    )
    assert cluster.read_output("export copy") == outputs_by_table[previous_table][0]
    cluster.run_command("drop copy --yes")
    for table, expected_outputs in outputs_by_table.items():
        assert read_outputs(cluster, table, node) == expected_outputs, table
    cluster.run_command(f"cluster maintenance --node {node} --off")


def run_stages(cluster: Cluster, previous: Path, current: Path) -> None:
    history = subprocess.Popen(
        [
            previous.parent / "testkit/run",
            *"fault.HistoryMain --until-end-of-input --groups 1000".split(),
            *"--writes-per-second 200 --reads-per-second 100 --cluster".split(),
            cluster.directory / "cluster",
        ],
        stdin=subprocess.PIPE,
    )
    outputs_by_table: dict[str, Any] = {}
    try:
        run_stage(cluster, "previous", outputs_by_table)
        cluster.restart_nodes(range(1), current)
        run_stage(cluster, "one_upgraded", outputs_by_table)
        cluster.restart_nodes(range(1, NODE_COUNT - 1), current)
        run_stage(cluster, "one_left", outputs_by_table)
        cluster.restart_nodes(range(NODE_COUNT - 1, NODE_COUNT), current)
        cluster.launcher = current
        run_stage(cluster, "upgraded", outputs_by_table)
        cluster.launcher = previous
        cluster.restart_nodes(range(NODE_COUNT), previous)
        run_stage(cluster, "downgraded", outputs_by_table)
        cluster.restart_nodes(range(NODE_COUNT), current)
        history.communicate()
        assert history.returncode == 0, "the history breaks a promise"
    finally:
        history.kill()
    cluster.launcher = current
    cluster.run_command("cluster upgrade finalize")
    run_stage(cluster, "finalized", outputs_by_table)
    cluster.restart_nodes(range(NODE_COUNT), current)
    run_stage(cluster, "restarted", outputs_by_table)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("previous", type=Path, help="the previous release's checkout")
    parser.add_argument("current", type=Path, help="the new release's checkout")
    parser.add_argument("directory", type=Path, help="a new directory for the cluster")
    arguments = parser.parse_args()
    previous = arguments.previous.resolve() / "fdrepair"
    current = arguments.current.resolve() / "fdrepair"
    arguments.directory.mkdir()
    cluster = Cluster(arguments.directory.resolve(), previous)
    cluster.run_command(f"cluster start --nodes {NODE_COUNT} --memory 768m")
    try:
        run_stages(cluster, previous, current)
    finally:
        cluster.run_command("cluster stop")
    print("all stages passed")


if __name__ == "__main__":
    main()
