# Threads remain after connections that sent nothing (lead, not a leak)

**Found by** a tester of the connection limits, who counted 216 extra threads after 1,000 such connections.

**Tried** on one node with a heap of 2 GiB and 36 threads at rest, on a heavily loaded machine.

| Clients | Threads |
|---|---|
| 1,000 silent sockets on the SQL port | 1,038 after 3 s, and 38 after 23 s, which follows the login timeout of 20 s |
| The same on the RPC port, and on the HTTP port | No more than 38. All sockets were closed after 23 s. |
| 1,000 SQL sockets that close at once | 36 after 2 s |
| 216 sessions, 200 of them with unread scans, and 1,000 silent sockets | 216 session threads after 23 s, and none 2 s after the sessions closed. 177 threads remained after 22 s, and 37 after 87 s. |
| The tester's workload: 1,000 sessions, 200 unread scans and 1,000 silent sockets, after which all but 50 sessions close | 506 session threads after 2 s, 410 after 7 s, and 50 after 22 s |

**Result.** Every thread ends. In the last row, the counts of threads and descriptors were still rising 38 s after the sockets had
connected: the node accepted them late, and each one's timeout starts then. We did not find out what delayed that. The other threads
that outlast their sessions fit the scheduler's cached pool, which keeps an idle thread for 60 s.
