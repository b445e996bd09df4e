# 1981. On a starved machine, the black box ended with devices out of step

**Traced, and no fault of the devices.** **Found** by playing the black box at a load of 300 to 480 on 32 cores. After the calm, versions were served that no other device had listed, over 100 s after their writes. Owners lacked items, and versions had one holder.

**Played again** on seeds 1 and 2, with all of a run on one core beside busy loops for 140 s, and eight quiet cores from 20 s before the calm.

| Busy loops | Writes saved in time | After the calm |
| --- | --- | --- |
| 5 | 85 and 86% of the small ones | every rule of the ending holds |
| 16 | 30 and 42% of all | owners lack items, and versions have one holder. Seed 2 also has two versions that no catalog listed |

**Cause.** The starved devices moved next to nothing, so the repairs of 11 lost disks and the unconfirmed writes were all left to the calm. There 64 devices share one channel, which brought about 1.4 MB to new holders in each 10 s, up to the audit.
The two versions were unconfirmed writes from 169 s. The catalogs were listed at 248 s, their owner's too, and the versions first showed at 279 and 291 s, on other devices. So they were saved during the audit, which [the black box cannot judge](../../blackbox/README.md#what-it-cannot-see). No device was mute.
Those runs also had ages that were up to 15 s too young by the client's clock. The client was starved as well, with polls of up to 33 s, and most likely sent those writes late. That was not proven.

**Wrong guess.** The lab's air might have run late, and the gathering with it. `lab up` did not say when it was behind. It now does, and the black box prints that. It never was in these runs.

**The drill's `place-not-kept`** was the plan's mistake. It comes back if all is stopped for 7 s from 12.05 s. The first write ends unconfirmed and is saved, the second rightly keeps its place, and the plan expected none because it had seen no "saved".
A write that follows one without a verdict now names its place. Nothing changes in a run whose writes are answered in time.
