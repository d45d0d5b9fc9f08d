#!/usr/bin/env bash
# 1.6: if the enclosed rows have a space after a delimiter and the first row has none, literal quotes drop rows silently. 703d3f02 refuses. Expected: an error or 300 rows.
. "$(dirname "$0")/common.sh"
write_rows in.csv id,qty,text '"%d,%4d,%s", i, i==1 ? 1000 : i, i==1 ? "\"Deluxe" : i==299 ? "Monitor 27\"" : "Chair"'
output=$("$launcher" load t in.csv --key id) && { echo "$output"; [[ $output == *"300 rows"* ]] || status=1; }
exit $status
