# 1443. A version stays on one disk for 30 minutes if its other holder is lost out of reach

**Fixed.** This is R1.6. **Found** by a model reading the journal.

**Showed** in a story. A version has no third holder, its two holders part, and one is lost. The other has a mate with room, and gives it nothing for half an hour.

**Cause.** The survivor hears just what it would in a split. The promises let it wait, and forbid new backups for a mere split. So one history demands a new holder, and the other forbids it.

**Tried.** A holder that has had no word of its only other one for two minutes finds a third, within an eighth of the channel. The story then passes on 20 seeds.

| 8 crews, 900 s, seed 51: miss, % | Without | With |
| --- | --- | --- |
| `harbor` | 15.37 | 15.60 |
| `waypoint` | 19.46 | 19.87 |

That price is small. But seven stories fail, which demand that a split sends and pins nothing, among them `TestABackupIsMerelyOutOfReach` and `TestANightWithAllDevicesOffMakesNoBackups`. Both sides also make a third, and all four pins stay after they rejoin.
So it is another promise and not a fix of this one, and it was not kept then.

**Fix.** That promise was then ordered, with [four holders](../four-holders.md). A split sends nothing for a version that has four, and the stories were told again.

**Test.** `TestAVersionWhoseOtherHolderIsLostOutOfReachGetsAnother` has lost its mark.
