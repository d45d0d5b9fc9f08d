# Open variants of the wrong-answer bugs

A tester who wrote none of the fixes tried other inputs of the same kinds at `3d4617d7`. Each script in
[open-variants/](open-variants) takes the launcher, and exits with 1 while its bug exists. None has a test in the project or an attempted fix yet.

| Script | Result | `703d3f02` |
|---|---|---|

A history check at the same commit found no lost write in about 35,000 writes with 34 faults. Its model lacks tombstones and the rules of `reject`, so it
verified neither. Two anomalies of one fault-free run were not isolated: violations after a `reject`, and a count of 142 instead of 143 directly after
an `--if-newer` load.
