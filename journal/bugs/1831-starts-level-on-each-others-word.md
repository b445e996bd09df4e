# 1831. In a jam, starts get level on each other's word

**Found** in the rig's `shift` with empty disks, where reads of existing items were answered `unknown-item`.

**Cause.** A start gives up on the fullest catalog once it has had no echo, or no state of that size from an echoer, for 5 s. It then greets again. In a jam only other starts may answer, and one that had all their news called itself level. Its catalog then no longer counted as a mere copy, so the crews at work came into doubt.

**Fix.** A start that knows [a way](../starting-by-lookups.md) to a level device is not level until it has matched one. Only a way counts whose level device has echoed, is heard over a sound link and has at least as much. Without that, a crew at the edge of another's range would wait for as long as it heard it.

**Test.** `TestStartsBesideALevelDeviceAreNotLevelOnEachOthersWord` and `TestACrewThatStartsWaitsForNoLevelDeviceThatDoesNotAnswer`.
