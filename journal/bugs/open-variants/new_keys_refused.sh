#!/usr/bin/env bash
# 1.7: new keys are refused if any unique column repeats. 703d3f02 loads all of them.
. "$(dirname "$0")/common.sh"
check_load() { write_rows a.csv $2 "$4"; write_rows b.csv $2 "$5"; "$launcher" load $1 a.csv --key $3 >/dev/null; "$launcher" load $1 b.csv || status=1; }
check_load second_feed id,email id '"CRM-%d,u%d@x.com", i, i' '"WEB-%d,u%d@x.com", i+5000, i'
check_load line_number id,line,email id '"A%05d,%d,u%d@x.com", i, i, i' '"EU-%05d,%d,v%d@y.com", i+900, i, i'
check_load monthly id,day,email id,day '"%d,1/2/2026,u%d@x.com", i, i' '"%d,2/1/2026,u%d@x.com", i, i'
check_load readings id,t,serial id,t '"%d,2026-01-01T10:00:00,SN%d", i, i' '"%d,2026-01-01T11:00:00.250,SN%d", i, i'
exit $status
