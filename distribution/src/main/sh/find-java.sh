# shellcheck shell=bash
# Defines find_java_home, which exports JAVA_HOME as a JDK of version 25 or later, or exits with 2.

is_supported_jdk() {
  local version_pattern='JAVA_VERSION="([0-9]+)'
  [[ -x $1/bin/java && -r $1/release && $(<"$1/release") =~ $version_pattern ]] &&
    ((BASH_REMATCH[1] >= 25))
}

list_jdk_candidates() {
  local java_path
  echo "${JAVA_HOME:-}"
  if java_path=$(command -v java); then
    java_path=$(readlink -f "$java_path")
    echo "${java_path%/bin/java}"
  fi
  printf '%s\n' /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* /opt/*jdk*/lib/jvm \
    ~/.sdkman/candidates/java/* ~/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home
}

find_java_home() {
  local candidate
  while read -r candidate; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done <<<"$(list_jdk_candidates)"
  echo "fdrepair needs JDK 25 or later. Install one from https://adoptium.net or with your" \
    "package manager (for example, openjdk-25-jdk), or set JAVA_HOME to its directory." >&2
  exit 2
}
