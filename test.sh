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

maven=(./mvnw -B "-T$jvm_count" --no-transfer-progress "-Dtest.module.jvm.count=$jvm_count")

# Without clean, classes that ./fdrepair compiled would escape the static checks.
if (($# > 0 || cluster_count < 2)); then
  exec "${maven[@]}" "-Dtest.cluster.count=$cluster_count" clean spotless:check verify "$@"
fi

# Maven starts a module only after the tests of its dependencies. So build all modules into a
# repository of this checkout first, and then run groups of tests at the same time.
maven+=("-Dmaven.repo.local=$PWD/.mvn/repository" "-Dmaven.repo.local.tail=$HOME/.m2/repository")
"${maven[@]}" -DskipTests clean spotless:check install

test_pids=()

# Starts the tests that the Maven arguments after the group's name select, in the background.
start_test_group() {
  (
    trap - INT # A background job would ignore Ctrl-C.
    "${maven[@]}" "-DtempDir=surefire-$1" "${@:2}" surefire:test 2>&1 | sed -u "s/^/[$1] /"
  ) &
  test_pids+=($!)
}

start_test_group modules -pl '!distribution'
# In alphabetical order, these two long classes would end minutes after the others.
start_test_group memory -pl distribution -Dtest.cluster.count=2 \
  -Dtest=HeapLimitProcessTest,SmallHeapProcessTest
start_test_group processes -pl distribution "-Dtest.cluster.count=$((cluster_count - 1))" \
  '-Dtest=*Test,!HeapLimitProcessTest,!SmallHeapProcessTest'

exit_code=0
for pid in "${test_pids[@]}"; do
  wait "$pid" || exit_code=1
done
exit "$exit_code"
