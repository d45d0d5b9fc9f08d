# Fuzzing the exchange messages

**Problem.** Every parser had a fuzz test except the decoders of the exchange messages, which are spread
over the screen, the count, inference and verify. They have no common entry point, so
`MalformedExchangeTest` runs whole jobs on small tables and mutates one received message in each.

| Finding | Result |
|---|---|
| Three decoders sized an array by a count from the message, two of them to the point of `OutOfMemoryError` in the test | Each checks the count first |
| A changed minimum or maximum, such as the memory budget, kept a job running | Not fixed |
| A changed flag sent the workers to different steps, where they misread each other's messages | Not fixed |
| In 4 of 29,100 jobs the class stage was still iterating after 5,000 rounds, with all workers in the same step (`-Dfuzz.seed=` 1095, 1172, 1199 and 1265, at commit bc8be80) | The likely cause is a wrong count that shows a violation which no rewrite can remove. An iteration that changes no cell now fails the pass |

In the last three cases the message is well-formed, so no parser can refuse it. A checksum per message
would catch the mutation but not a faulty sender, and TLS already covers the network. The test therefore
leaves reductions of plain numbers intact, and ends a trial when the workers' call stacks differ.

Reading the code found one more allocation: a mailbox sized its buffer by the message length in the first
chunk. It now keeps only the chunks that have arrived, which costs a second copy of messages over 256 KiB.
