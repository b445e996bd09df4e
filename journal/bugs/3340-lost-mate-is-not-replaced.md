# 3340: a lost base was never replaced as a holder

**Fixed. Found** by reading, while fixing [3001](3001-preview-ends-repair.md).

**Cause.** Handhelds that are short of room leave current versions to the bases. If one base was then lost, those stayed on the other alone until a person started a new base, though vans with room were linked. Promise 5 has no such exception.

**Fix.** The base *wakes* such a pin when its mate says that it lacks the version, is revoked, or has been away for 30 minutes. It is then repaired like any pin without a partner, and rests again once a mate shows it.

**Left.** What is retired stays at rest, since handhelds are ordered to drop it, and counts as `only here`. The first version had bugs [3277 and 3278](3277-base-forgets-its-mate.md).

**Cost.** A mate that comes back with an empty disk can cause backups on the vans, until they are crowded and leave them again.

**Test.** `TestWhatIsNotRetiredIsRepairedWhenTheMateIsLost`.
