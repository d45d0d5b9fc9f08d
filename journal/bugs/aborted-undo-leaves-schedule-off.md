# An aborted undo leaves the schedule off (no bug)

A lead of the tester of the review workflow, judged by reading the code. The schedule is turned off when the undo
starts, and the result of an aborted undo reports that. Turning it on again would let further passes run before the user
can repeat the undo. `docs/cli.md` names the start.
