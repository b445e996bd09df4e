# 686. A deleted note stays in a bundle that was set aside as damaged

**Open.** An outside tester spoiled four bytes of a bundle's table on a real node, and later deleted a note that had been in it. The note was still whole in the `.damaged` file. It is never served.

**Cause.** Without its table nobody knows what a bundle holds, and damaged files are kept for a person to look at.

| Option | Verdict |
| --- | --- |
| Remove such a bundle at once | It may have the last copy of a backup |
| Remove it once no pinned version is missing | Leaves the bytes while any is |
| Find its members by their own headers, take the sound ones back, and remove it | The fix, which also saves fetching them again. Not built yet |

**Test.** `TestADeletionErasesBytesInABundleThatWasSetAside`.
