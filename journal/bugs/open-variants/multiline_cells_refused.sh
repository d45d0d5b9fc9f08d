#!/usr/bin/env bash
# 1.6: correctly quoted multi-line cells are refused. 703d3f02 loads them with a notice.
. "$(dirname "$0")/common.sh"
printf 'address\n"12 Main St\nSpringfield"\n' >a.csv; "$launcher" load a a.csv --key address || status=1
printf 'id,name,address\n1,Ann,"12 Main St\nSpringfield,IL,62701"\n2,"Lee, Bob",x\n' >b.csv; "$launcher" load b b.csv --key id || status=1
printf 'id,note\n1,"Called back\nPaid $1,200\nOwes $3,400"\n2,"a, b"\n' >c.csv; "$launcher" load c c.csv --key id || status=1
exit $status
