# 2151. A large flooding mesh can collapse when all start at once

**Open.** **Found** on the mesh test bed: `mesh.py flood-thrice --crews 8`, with `--mesh`. Nothing was saved in 4 minutes, so nothing was lost, and all voice was lost or late.

| 48 devices at 20 Mbit/s, 30 s after the start | Crews named | Idle air |
| --- | --- | --- |
| Both families, 16 started at a time; three runs, one with true positions | 0 of 8 | 119 to 121% |
| The same, before announcements were made rarer | 0 of 8 | 122% |
| The same with 30 devices | 1 of 5 | 61% |
| IPv4 alone | 8 of 8 | 5% |
| Both families, one started each second | 8 of 8 | 4 to 6% |

**Likely cause.** Each new pair floods a question for a hardware address, and the kernel repeats it while the answer is stuck in a queue. The bed carried 10 KB of multicast a second, which is several times what it can flood.
An overdue probe then goes to the other family too, which is one more question. A silent neighbour makes the chooser try new pairs, which is more again. Even without a collapse, most devices had asked for 30 to 45 addresses and needed 8, since each knocks at many choosers as it starts.

**Until then,** start a large flooding mesh a few devices at a time, or switch IPv6 off on its interface.

**Next.** Bound the new addresses that an island tries in a second, and try neither the other family nor a new pair while most paths are stalled.
