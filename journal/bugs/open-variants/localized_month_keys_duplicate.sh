#!/usr/bin/env bash
# 1.7: month keys saved by a German spreadsheet duplicate the table silently. 703d3f02 refuses.
. "$(dirname "$0")/common.sh"
write_rows a.csv id,month,v '"%d,2025-10,1", i'; write_rows b.csv id,month,v '"%d,Okt 25,1", i'
"$launcher" load t a.csv --key id,month; "$launcher" load t b.csv && status=1
exit $status
