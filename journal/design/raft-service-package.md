# The package of RaftService

`RaftService` assembles the Raft packages, which all use the types beside it, so `ArchitectureTest` exempts that one class from its rule against package cycles.

| Option | Result |
|---|---|
| Move it to `raft.lifecycle` (`a7bea069`) | No exemption. But an independent fault scenario, which builds its nodes from `dev.fdrepair.server.raft.*`, no longer compiled |
| Move the types beside it | Not tried: that scenario imports them in the same way |
| Keep it | Chosen. A safety check that others wrote is worth more than a rule without an exemption |

The move was a mistake of ours: nobody had written down why the exemption existed, and the project's own tests passed.

The scenario also calls the constructor without a `MembershipView`, which `3a23ee12` had deleted as unused. It is back for the same reason.
