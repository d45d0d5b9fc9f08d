# A former process whose address another machine has taken does not exit (open)

**Found by** the author of the fix for [former processes](former-process-reported-up.md).

**Effect.** The process receives no request, its heartbeats do not count, and it does not prevent a rebuild
(`MembershipTest.processThatIsNotAtTheNodesAddressDoesNotPreventItsRebuild`). It [cannot complete a fence](former-process-creates-fence.md),
but each attempt cancels its replacement's, so that one may have to wait after a restart beside a dead node.

`docs/operations.md` promises the exit only after `replace-node` has changed the address. Otherwise it tells the operator to keep the process stopped.

**Options that were rejected, on paper.**
- The controller tells a process to exit if it reaches another one at that node's address. While a name server's cache or an open connection still leads to the
  former machine, that ends the replacement, with an exit code that systemd does not restart. A process that calls its own address has the same fault.
- The process that started earlier exits. A former machine that reboots starts later than its replacement.

An exact rule needs an identity for each machine that the operator confirms, whereas a replacement at the same address needs no command.

**Test.** `SameAddressTest` is expected to fail.
