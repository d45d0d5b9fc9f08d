#!/usr/bin/env python3
"""Times a night, or a rebuild, on nodes whose files exceed their memory. Needs root and cgroup v1.

The nodes share some cores. Each core has 33 million rows, 4 GiB of memory including the page
cache, 333 reads/s and 167 writes/s, all times --fraction. Below a fraction of 1, the cores are
throttled to that share.
"""

import argparse
import contextlib
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

ROWS_PER_CORE = 33_333_333
MEBIBYTES_PER_CORE = 4_096
READS_PER_CORE_SECOND = 333
WRITES_PER_CORE_SECOND = 167
HEAP_SHARE = 0.45
CPU_PERIOD_MICROSECONDS = 5_000
PORTS_PER_NODE = 3
START_TIMEOUT_SECONDS = 300
LOSS_PROMPT = "Waiting for the loss of a node"


@contextlib.contextmanager
def create_cgroup(
    controller: str, name: str, settings: dict[str, int]
) -> Iterator[Path]:
    """Yields a new child of this process's cgroup."""
    lines = [line.split(":") for line in Path("/proc/self/cgroup").read_text().split()]
    parent = next(path for _, names, path in lines if controller in names.split(","))
    directory = Path(
        f"/sys/fs/cgroup/{controller}{parent}/fdrepair-{os.getpid()}-{name}"
    )
    directory.mkdir()
    try:
        for setting, value in settings.items():
            (directory / setting).write_text(str(value))
        yield directory
    finally:
        directory.rmdir()


@contextlib.contextmanager
def start_node(
    command: list[str], cgroups: list[Path], log: Path
) -> Iterator[subprocess.Popen[bytes]]:
    def join_cgroups() -> None:
        for cgroup in cgroups:
            (cgroup / "cgroup.procs").write_text(str(os.getpid()))

    with log.open("w") as output, subprocess.Popen(
        command, stdout=output, stderr=output, preexec_fn=join_cgroups
    ) as process:
        try:
            yield process
        finally:
            process.terminate()


def wait_until_ready(launcher: Path) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while subprocess.run(
        [launcher, "cluster", "status"], capture_output=True
    ).returncode:
        if time.monotonic() > deadline:
            raise TimeoutError(f"no cluster was ready in {START_TIMEOUT_SECONDS} s")
        time.sleep(1)


@contextlib.contextmanager
def start_cluster(
    options: argparse.Namespace, directory: Path
) -> Iterator[list[subprocess.Popen[bytes]]]:
    launcher, core_share = options.launcher, len(options.cores) * options.fraction
    ports = [options.port + PORTS_PER_NODE * node for node in range(options.nodes)]
    hosts_file = directory / "hosts"
    hosts_file.write_text("".join(f"127.0.0.1:{port}\n" for port in ports))
    os.environ["FDREPAIR_CLUSTER"] = str(directory / "cluster")
    if not (directory / "cluster").exists():
        subprocess.check_output(
            [launcher, "cluster", "init", "--hosts-file", hosts_file]
        )
    memory_bytes = int((options.mebibytes_per_core << 20) * core_share / options.nodes)
    quota = int(CPU_PERIOD_MICROSECONDS * core_share) if options.fraction < 1 else -1
    cpu_settings = {
        "cpu.cfs_period_us": CPU_PERIOD_MICROSECONDS,
        "cpu.cfs_quota_us": quota,
    }
    with contextlib.ExitStack() as stack:
        cpu = stack.enter_context(create_cgroup("cpu", "nodes", cpu_settings))
        processes = []
        for node in range(options.nodes):
            limit = {"memory.limit_in_bytes": memory_bytes}
            memory = stack.enter_context(create_cgroup("memory", str(node), limit))
            command = ["taskset", "-c", ",".join(options.cores), str(launcher), "node"]
            command += [
                "--id",
                str(node),
                "--data-dir",
                str(directory / f"node-{node}"),
            ]
            command += ["--memory", f"{int(options.heap_share * memory_bytes) >> 20}m"]
            log = directory / f"node-{node}.log"
            processes.append(
                stack.enter_context(start_node(command, [cpu, memory], log))
            )
        wait_until_ready(launcher)
        yield processes


def build_command(options: argparse.Namespace, bench_options: list[str]) -> list[str]:
    core_share = len(options.cores) * options.fraction
    job = (
        "rebuild"
        if options.rebuild
        else f"--nightly --write-time {options.write_time} --audit-rows 1000000"
    )
    command = (
        f"bench {job} --json --sql --seed {options.seed}"
        f" --rows {round(options.rows_per_core * core_share)}"
        f" --read-rate {round(options.reads_per_core * core_share)}"
        f" --write-rate {round(options.writes_per_core * core_share)}"
    )
    print(command, file=sys.stderr)
    return [str(options.launcher), *command.split(), *bench_options]


def run_benchmark(command: list[str], lost_node: subprocess.Popen[bytes]) -> int:
    """Kills `lost_node` if the benchmark asks for that, and returns its exit code."""
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as benchmark:
        for line in benchmark.stderr or []:
            sys.stderr.write(line)
            if LOSS_PROMPT in line:
                lost_node.kill()
    return benchmark.returncode


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other options go to `fdrepair bench`."
    )
    parser.add_argument("launcher", type=lambda path: Path(path).resolve())
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--cores", nargs="+", default=["0"], help="their numbers")
    parser.add_argument("--fraction", type=float, default=1.0)
    parser.add_argument("--rebuild", action="store_true", help="kills the last node")
    parser.add_argument("--rows-per-core", type=int, default=ROWS_PER_CORE)
    parser.add_argument("--mebibytes-per-core", type=int, default=MEBIBYTES_PER_CORE)
    parser.add_argument("--reads-per-core", type=int, default=READS_PER_CORE_SECOND)
    parser.add_argument("--writes-per-core", type=int, default=WRITES_PER_CORE_SECOND)
    parser.add_argument("--heap-share", type=float, default=HEAP_SHARE)
    parser.add_argument("--write-time", default="10m")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--port", type=int, default=17400, help="the first port")
    parser.add_argument(
        "--directory", type=Path, help="keeps the cluster, for --skip-load"
    )
    options, bench_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        with start_cluster(options, options.directory or Path(directory)) as nodes:
            sys.exit(run_benchmark(build_command(options, bench_options), nodes[-1]))


if __name__ == "__main__":
    main()
