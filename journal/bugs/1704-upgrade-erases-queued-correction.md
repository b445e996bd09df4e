# 1704. The upgrade lets a held-up write erase its queued correction

**Found** by a model in [the outside check of named writes](../outside-check-of-named-writes.md), on real processes. No release had it.

**Showed** when 8756eff2 had queued a correction, and then the first try of a new item, which had been held up and so had no base. That release kept both. After the upgrade the correction was erased.

**Cause.** That release's mark for a late try has the same bit as `missed`, which was read only after the signing.

**Fix.** That of [1700](1700-judged-now-erases-unseen.md): a write with that mark erases nothing.

**Test.** The first of 1700 reads that bit after a restart. The upgrade itself was run only by hand, before and after the fix.
