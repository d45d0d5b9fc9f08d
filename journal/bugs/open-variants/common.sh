# Sourced by the reproductions. Usage: SCRIPT LAUNCHER. BASE_PORT selects the first port. Exit status 1: the defect exists.
launcher=$(readlink -f "$1"); work_directory=$(mktemp -d); cd "$work_directory"; status=0
export FDREPAIR_CLUSTER=$work_directory/cluster PGPASSFILE=$work_directory/cluster/pgpass
trap '"$launcher" cluster stop >/dev/null 2>&1; rm -rf "$work_directory"' EXIT
"$launcher" cluster start --nodes 1 --memory 256m ${BASE_PORT:+--base-port $BASE_PORT} >/dev/null 2>&1 || exit 2
# Writes header $2 and 300 rows of the awk printf arguments $3 to file $1.
write_rows() { awk "BEGIN{print \"$2\"; for(i=1;i<=300;i++){printf $3; print \"\"}}" > "$1"; }
# Repairs in.csv under rules.fd, and requires that the rows with keys X* are unchanged.
check_repair() { "$launcher" load $1 in.csv --key id >/dev/null; "$launcher" rules set $1 rules.fd >/dev/null; "$launcher" repair $1 >/dev/null 2>&1
  "$launcher" export $1 --output $1.csv >/dev/null 2>&1; diff <(grep ^X in.csv | sort) <(grep ^X $1.csv | sort) || status=1; }
