#!/usr/bin/env bash
# 1.14 and 1.15: under prefer latest, one marker or zip without its zero overwrites three real values.
. "$(dirname "$0")/common.sh"
printf 'k -> v\nprefer latest t for v\n' > rules.fd
append_group() { for n in 1 2 3; do echo "X$1$n,G$1,$2,2026-01-05"; done >>in.csv; echo "Y$1,G$1,$3,2026-02-01" >>in.csv; }
write_rows in.csv id,k,v,t '"%d,K%d,%d Elm St,2026-01-05", i, (i+1)/2, (i+1)/2'; index=0
for marker in '########' '#NV' 'Err:502' 'Not Specified' '*' 0; do append_group $((++index)) "$index Bay St" "$marker"; done; check_repair streets
write_rows in.csv id,k,v,t '"%d,K%d,%05d,2026-01-05", i, (i+1)/2, 1000+327*int((i+1)/2)'
append_group 1 02130 2130; append_group 2 02132 2132.0; check_repair zips
exit $status
