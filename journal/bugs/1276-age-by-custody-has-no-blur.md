# 1276. An age that came with a backup lost what links had done to it

**Fixed.** **Found** by a model testing links from outside, whose script is lost. Rebuilt from its title in custody's rig, and two more ways in the simulator.

**Cause.** Only a notice of a new version carried [the blur](1044-ages-drift-over-links.md).

| The age went on | Showed |
| --- | --- |
| in the offer of a repair, or a commit shown to its owner | no blur at all. It takes an offer that passes the news, or a displaced version |
| to correct a guess after a start | 45.2 s for 52.1 s behind six queued links, unmarked |
| as that of an older version, for `older=ok` | 23.7 s for 28.4 s behind four, unmarked |
| into the order of two versions | ages that links may have swapped counted as proof |

**Fix.** The store keeps the blur for each version (`store/blur.go`), and a timing has it too. Each link adds its own to custody's messages, which replaces the special case for a base's write. Ages prove an order only beyond their blurs.

**Cost.** An offer has one more byte. Two versions in a fork that lie within their blurs are a conflict.

**Tests.** `TestTheBlurOfAnAgeGoesWithEachBackup`, `TestAnAgeThatCorrectsAGuessBringsTheMarkOfItsLinks`, `TestAnOlderVersionKeepsTheMarkOfItsLinks` and `TestAgesThatLinksMayHaveSwappedProveNoOrder`. The two stories failed before; the others use the new field.
