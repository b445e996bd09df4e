# 3671. A story's catalog came as soon as its first read

**Fixed, in the test.** **Found** by CI, on seed 6: `TestAJoiningDeviceTellsOfDisplacedVersionsAndRevocations` said "no read was answered before the catalog had come".

**Cause.** The story starts a wiped device five times, and checks the flags of a read that is answered while 10,000 names are on their way. Those names have come to take no longer than the read, so the set-up reached its case only by chance.

| Commit | Seeds | The read takes | The device is level after | Early reads | Seeds with none |
| --- | --- | --- | --- | --- | --- |
| 9c813b54, which added the story | 1 to 6 | 2.5 to 4.9 s | 5.8 to 8.9 s | 30 of 30 | none |
| a91369f5 | 1 to 16 | about 3 s | not recorded | 35 of 80 | 13 |
| 6e2d222c | 1 to 16 | about 3 s | 2.3 to 2.9 s on seed 6 | 41 of 80 | 6 |
| 6e2d222c, with 70,000 names | 1 to 4 | 2.7 to 3.8 s | 9.4 to 12.8 s | 16 of 20 | none |

So nothing since a91369f5 has caused it, and the read is as quick as it was. The catalog has probably been quicker since it is streamed (41b79d3b), but we did not bisect.
The last three rows' times leave out the first read of the five. That one has no floor and its owner is off, so it waits 16.4 s for drowned neighbours (bug 41), and is never early.

**Fix.** The story is played as before with 10,000 names, and still checks the flags of each read. It is then played with 50,000, where at least four of the five reads must be early, instead of one. It passes on seeds 1 to 16.

| Other option | Against |
| --- | --- |
| Answer sooner | The greetings take 2 s, and a lookup and a fetch take the rest. A gain there would only shift the odds of the race. |
| Play only the larger catalog | No read would be answered just as the device gets level. |

**Cost.** The story takes 20 to 30 s on a busy machine, from about 5 s. The product is unchanged.

**Limit.** [As before](../last-outside-check.md), the story misses reads that merely do not wait: with the waits for the catalog and the notices taken out, it passed on three seeds. It also passed when lookups told no follow-ups.
