#!/usr/bin/env bash
# Runs the format checks, the linters, the static checks and all tests. Arguments go to Maven.
set -euo pipefail

cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")"
source distribution/src/main/sh/find-java.sh
find_java_home

# Runs a checker that is not on Maven Central. Only CI requires it to be installed.
run_checker() {
  if [[ -n ${CI:-} ]] || command -v "$1" >/dev/null; then
    "$@"
  else
    echo "Skipping $1, which is not installed." >&2
  fi
}

shell_scripts=(fdrepair testkit/run test.sh .ci/run bench/*.sh journal/*.sh distribution/src/main/sh/*)
run_checker shfmt --indent 2 --diff "${shell_scripts[@]}"
run_checker shellcheck "${shell_scripts[@]}"

python_files=(bench/*.py examples/*.py distribution/src/test/python/*.py)
run_checker black --quiet --check --diff "${python_files[@]}"
run_checker pyflakes3 "${python_files[@]}"
run_checker mypy --strict --cache-dir=/dev/null "${python_files[@]}"

# Each test JVM gets four cores, and each cluster of node processes eight.
core_count=$(nproc)
jvm_count=$((core_count < 8 ? 2 : core_count / 4))
cluster_count=$((core_count < 8 ? 1 : core_count / 8))

# Without clean, classes that ./fdrepair compiled would escape the static checks.
./mvnw -B "-T$jvm_count" --no-transfer-progress "-Dtest.module.jvm.count=$jvm_count" \
  "-Dtest.cluster.count=$cluster_count" clean spotless:check verify "$@"
