# shellcheck shell=bash
# Maintains the JVM's ahead-of-time class cache, which shortens the start of commands and nodes.
# Each function takes the cache file, whose directory is beside the jars. The file "release" in that
# directory identifies the JDK, and its modification time is that of the last attempt.

is_startup_cache_current() {
  local stamp=${1%/*}/release jar
  [[ -r $stamp && $(<"$stamp") == "$(<"$JAVA_HOME/release")" ]] || return 1
  for jar in "${1%/*/*}"/*.jar; do
    [[ ! $jar -nt $stamp ]] || return 1
  done
}

# Records an attempt to create the cache. Succeeds for only one of several concurrent commands.
claim_startup_cache() {
  local cache_directory=${1%/*} status=1
  mkdir -p "$cache_directory"
  mkdir "$cache_directory/lock" 2>/dev/null || return 1
  if ! is_startup_cache_current "$1"; then
    rm -f "$1" && cat "$JAVA_HOME/release" >"$cache_directory/release" && status=0
  fi
  rmdir "$cache_directory/lock"
  return "$status"
}

# The remaining arguments are the java command. Commands work without a cache, so a failed attempt
# is not repeated, and a concurrent command does not wait.
update_startup_cache() {
  local cache_file=$1 cache_directory=${1%/*}
  shift
  if is_startup_cache_current "$cache_file" || [[ ! -w ${cache_directory%/*} ]]; then
    return
  fi
  claim_startup_cache "$cache_file" || return 0
  echo "Creating the start-up cache (once)..." >&2
  # Method profiles of this tiny run would mislead the optimizing compiler, so none are recorded.
  if "$@" -Xmx512m -XX:+UseG1GC -XX:TieredStopAtLevel=1 \
    -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching -XX:-AOTRecordTraining \
    "-XX:AOTCacheOutput=$cache_file.$$" dev.fdrepair.cli.StartupTraining \
    </dev/null >"$cache_directory/training.log" 2>&1; then
    mv "$cache_file.$$" "$cache_file"
  fi
}
