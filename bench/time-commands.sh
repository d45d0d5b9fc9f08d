#!/usr/bin/env bash
# Times whole commands, JVM start-up included, on a temporary cluster in $TMPDIR.
# Usage: bench/time-commands.sh CSV_PATH RULES_FILE NODE_COUNT
# The table's key must be the column "id", and one row must have the key 1.
set -euo pipefail

input_path=$1 rules_file=$2 node_count=$3
fdrepair=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../fdrepair
directory=$(mktemp -d)
export FDREPAIR_CLUSTER=$directory/cluster
trap '"$fdrepair" cluster stop >/dev/null; rm -rf "$directory"' EXIT

# Exit code 1 means that the command found violations, which is not a failure here.
time_command() {
  local TIMEFORMAT="%2R s  ${*//$directory\//}" exit_code=0
  { time "$fdrepair" "$@" >"$directory/output" 2>&1 || exit_code=$?; } 2>&1
  if ((exit_code > 1)); then
    cat "$directory/output" >&2
    exit "$exit_code"
  fi
}

time_round_trip() {
  time_command export t --output "$directory/$1"
  time_command load copy "$directory/$1" --key id
  "$fdrepair" drop copy --yes >/dev/null
  rm "$directory/$1"
}

# The build and the start-up cache are not part of any time.
"$fdrepair" tables --help >/dev/null

time_command run --input "$input_path" --rules "$rules_file" --key id --nodes "$node_count" \
  --output "$directory/repaired"
rm -r "$directory/repaired"
time_command cluster start --nodes "$node_count"
time_command load t "$input_path" --key id
time_command rules set t "$rules_file"
time_command get t 1
time_command put t id=1
time_command check t
time_command repair t --dry-run
time_command report t --pass 1 --output "$directory/report.html"
time_command log t --pass 1 --output "$directory/log.csv"
time_command repair t --apply 1
time_command verify t
time_command explain t 1
time_command export t --output "$directory/parts"
rm -r "$directory/parts"
time_round_trip one.csv
time_round_trip one.parquet
time_command undo t --pass 1
time_command cluster status
time_command cluster stop
