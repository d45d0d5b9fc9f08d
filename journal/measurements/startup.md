# Start-up time

**Problem.** On a small table, nearly all of a command's time is class loading and compilation. `run`
on 1,000 rows starts four JVMs, and used 43 core-seconds.

All CPU figures are user time on a heavily loaded machine.

| `run` on Hospital, 3 nodes | Core-seconds, two runs |
|---|---|
| No cache, default compilers | 43.4, 42.8 |
| Ahead-of-time class cache | 24.8, 25.2 |
| Only the C1 compiler, with small serial heaps | 20.8, 20.5 |
| Both | 14.9, 14.8 |

Both are in use: the launcher passes the cache to commands and nodes, and the nodes of a `run` on at
most 32 MB use only C1. On 16 idle cores the cache alone takes that `run` from 3.9, 4.4 and 4.7 s to
2.4, 2.5 and 3.0 s.

| `get`, mean of four runs | Core-seconds |
|---|---|
| Default JVM | 2.68 |
| Serial collector and C1 | 1.69 |
| ... and the cache | 1.36 |
| ... with unsigned Bouncy Castle jars | 1.23 |
| ... or without ahead-of-time linking | 1.21 |
| ... and without Netty's JFR events | 1.26, no gain |

Wrong guess: the cache would make `get` several times faster. picocli's classes are never cached,
and opening the jars still takes time. Linked classes are all loaded at start, so a cache that held
Bouncy Castle made every JVM open that signed jar; training now creates its cluster in a child process.

**When to train.** The cache belongs to one JDK build, so a tarball cannot ship it. Training in the
background would leave a process running after the command, and compete with a benchmark. The first
command therefore trains in the foreground, once.

**`node --memory`.** A JVM cannot change its own heap. Options in the shell script would duplicate
`NodeJvm`, and a child JVM would survive a SIGKILL of the pid that the operator started. `node`
therefore calls `execve` on itself, which costs a second JVM start.
