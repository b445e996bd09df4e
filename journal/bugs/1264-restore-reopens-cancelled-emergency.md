# 1264. `restore --owner` brought back a cancelled emergency

**Found** by a model testing the fix of bug 1103 from outside, on real processes.

**Showed** after another device restored a lost one's items as its own. It was a regression.

**Cause.** A word's id held its owner, so the copy was a word that nobody had seen.

**Fix.** The id leaves the owner out. The type also names the item that the word was first written as, so that a copy from an older export yields to that item's later version.

**Cost.** 6 bytes more in a type.

**Test.** `TestARestoredCopyOfAReplacedWordStaysReplaced` in `internal/tak`.
