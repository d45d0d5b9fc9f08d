# The night of 0.3.1 on 64 machines

## Question

1. Where does the time of a night go, on the code that has the bug fixes of 0.3.1?
2. What do the speed changes gain there, beside 0.3.0 on the same machines?

One machine cannot answer this: its nodes have equal speeds and no network, and its nightly pass has no tail. 64 is the size of the earlier figures and of the goal.
