# 1900. Without positions, one of three who drives off is repaired as if dead

**Open; it costs air and room, and breaks no promise.** **Found** by [an outside check](../outside-check-of-camp-and-texts.md) of the fix of [1731](1731-silent-death-in-a-full-crew-of-three.md).

**Showed** in the simulator, with that bug's full crew: budgets of 3 MB and about 40 photos of 100 KB. One device leaves alive. These are the backups that the other two gain in six minutes, on four seeds.

| It leaves | Before the fix | After it |
| --- | --- | --- |
| with positions, at 1.4 or 14 m/s | none | none |
| without positions, at 1.4 m/s | none | 8 on one seed |
| without positions, at 14 m/s | none | 9 to 13 on each |
| behind a wall | none | 12 to 14 on each |

**Cause.** Only a device within 80 m can be missing, but without positions any on a good link counts as so near. A crew of five did this before, with 8 to 17 backups at 14 m/s.
The fix also applies wherever exactly a third of those at hand go silent, such as two of six.

**No test.** A vehicle that goes from a good link to none in a few beacons is hard to tell from a death, so this may be the right price.

Since the fix of [1349](1349-last-copies-evicted.md), a party that has driven off for half an hour may also have its copies pinned. `TestACrewThatDrivesOffAtOnceHasNoCopyPinned` shows that on seed 2, and is marked for it.
That is the rule of 1349 itself, which takes any mate that is long unheard for dead. On 11 seeds of the first 12 some who stayed pin the version. The story looks at one device alone, which is among them on seeds 2, 9 and 11, so its passes are chance.
