#!/usr/bin/env bash
# 1.6 and 1.9 in COPY: literal quotes drop rows; a reordered header with other names swaps stored cells.
. "$(dirname "$0")/common.sh"
url=$("$launcher" cluster status | grep -o 'postgresql://.*'); printf 'id,first,last\n1,Bob,Ray\n' >a.csv; "$launcher" load t a.csv --key id
printf 'id,last_name,first_name\n1,Ray,Bob\n' | psql -X $url -c 'COPY t FROM STDIN CSV HEADER'
printf 'id,first,last\n2,"Al,Lee\n3,X,Y\n4,Z 27",Fox\n' | psql -X $url -c 'COPY t FROM STDIN CSV HEADER' && status=1
psql -XAt $url -c 'SELECT * FROM t' | tee rows.txt; grep -q '1|Ray|Bob' rows.txt && status=1
exit $status
