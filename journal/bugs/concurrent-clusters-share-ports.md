# Two local clusters that started together chose the same ports

**Found by** the full test run, in which two test classes failed to start their clusters on ports 10390 and 10393.

**Cause.** `cluster start` searched from a random port, and its nodes bound the ports seconds later. Two clusters of three nodes overlap in 5 of 7,589 draws, and a test run has hundreds of such pairs.

**Fix.** The search binds the UDP port with each address's number for a minute, or until its process ends, and skips the addresses for which that fails. A lock file would need a directory that all users can write.

**Test.** `PortReservationTest`.
