# 1772. The black box demands that readers are told of the highest displaced version

**Fixed, in the check.** **Showed** as `displaced-untold` on seeds 2 and 3 of `TestPromises`, in the first full run after [named bases](../named-bases.md).

**Cause.** An owner is put back to an old disk, and saves with a slow clock, so under a lower number than the version that it has lost. Its client's next write names the lost version as its base, and so not that one. Both are kept: the lower is in conflict, and the higher is known to be the earlier.
`Cairn-Displaced` names one version. It has always preferred one in conflict, which is the one to look at, and the manual never promised the highest. No plan had made two such versions before.

**Fix.** A lower version passes only if the answer flags a conflict, a device has that version, a later write with another base went over it, none named it, and writes named all the higher ones. A second reader added the last two conditions. Both records then hold. `TestEdgesOfTwoDisplacedVersions` has each condition.

**Needless.** The higher version is kept though both later writes had named it, since their owner did not know it.

**A second mistake** showed on seed 27103, as `needless-conflict`. A first try with no key, and so no base, was refused. Its repeat had a key and an outdated base, and rightly made a conflict. The check looked for a base only on the first try. It now takes a repeat's if the first was refused.
