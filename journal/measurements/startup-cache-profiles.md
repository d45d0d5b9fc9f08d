# Method profiles in the start-up cache

Passes on an installed cluster were much slower than in benchmarks that ran without the cache. JDK 25
records method profiles with the classes. Ours came from 600 rows under `TieredStopAtLevel=1`, and
replaying them kept the optimizing compiler from inlining the hot `MemorySegment` accessors.

The launcher now records no profiles, and a node never replays any. The classes stay in the cache.

Release 0.2.0 with only `AOTReplayTraining` switched: the third pass of
`bench --nodes 1 --memory 2g --rows 1000000` without requests. Each pair ran at the same time on a
heavily loaded, shared machine.

| Profiles | Seconds |
|---|---|
| Replayed | 2.84; 2.52; 2.77 |
| Not replayed | 2.04; 1.94; 2.36 |

Not measured: the gain on an idle machine, and the effect on the start-up time of commands.
