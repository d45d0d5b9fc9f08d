# Decision ids repeat across passes (no bug)

A lead of the tester of the review workflow, judged by reading the code. An id is a hash of the rule's index, the group,
and the old and new values, so the same decision has the same id in each pass. Its rejects form one exception.
`exceptions` counts all its cells under that id, and `--delete` removes those. An id per pass would change the ids that
users compare between a dry run and a pass. `docs/review.md` states the behaviour.
