#!/usr/bin/env bash
# 1.15: Windows-1252 read as cp437 or MacRoman replaces the original. 1.13: five rows of PH lose to one of 140.
. "$(dirname "$0")/common.sh"
echo 'k -> v' > rules.fd
write_rows in.csv id,k,v '"%d,K%d,Oak%c%cton", i, (i+1)/2, 97+int((i+1)/2)%26, 97+int((i+1)/52)'
printf '%s\n' X1,G1,Zürich Y1,G1,Z¸rich Y2,G1,Z¸rich X2,G2,Kraków Y3,G2,Krak≤w Y4,G2,Krak≤w >>in.csv; check_repair cities
write_rows in.csv id,k,v '"%d,K%d,%d", i, (i+1)/2, 100+7*int((i+1)/2)'
printf '%s\n' X{1..5},G1,PH Y1,G1,140 >>in.csv; check_repair units
exit $status
