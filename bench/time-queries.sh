#!/usr/bin/env bash
# Runs QueryBenchmark on a new cluster of eight nodes and on Debian's PostgreSQL.
# Usage: time-queries.sh [OPTIONS OF QueryBenchmark]
set -euo pipefail

root_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/..
# shellcheck source=distribution/src/main/sh/find-java.sh
source "$root_directory/distribution/src/main/sh/find-java.sh"
find_java_home
postgresql_port=${POSTGRESQL_PORT:-15432}
postgresql_programs=$(printf '%s\n' /usr/lib/postgresql/*/bin | tail -n 1)
work_directory=$(mktemp -d)
chmod 777 "$work_directory"
cd "$work_directory"

# PostgreSQL refuses to run as root.
run_postgresql() {
  if ((EUID == 0)); then
    runuser -u postgres -- "$postgresql_programs/$1" -D postgresql "${@:2}"
  else
    "$postgresql_programs/$1" -D postgresql "${@:2}"
  fi >/dev/null
}

stop_servers() {
  "$root_directory/fdrepair" cluster stop --cluster cluster >/dev/null || true
  run_postgresql pg_ctl stop --mode=immediate || true
  rm -rf "$work_directory"
}
trap stop_servers EXIT

run_postgresql initdb --auth=trust --username=postgres --locale=C --encoding=UTF8
run_postgresql pg_ctl start --wait --log=postgresql/log --options="-h 127.0.0.1 -p $postgresql_port \
  -k $work_directory -c shared_buffers=8GB -c work_mem=256MB -c max_worker_processes=16 \
  -c max_parallel_workers=16 -c max_parallel_workers_per_gather=15"
"$root_directory/fdrepair" cluster start --cluster cluster --nodes 8 --memory 900m >/dev/null
"$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -Xms1g -Xmx1g \
  -cp "$root_directory/distribution/target/lib/*" dev.fdrepair.bench.access.QueryBenchmark \
  --cluster cluster --postgresql "jdbc:postgresql://127.0.0.1:$postgresql_port/postgres?user=postgres" "$@"
