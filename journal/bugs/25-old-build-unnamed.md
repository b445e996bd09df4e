# 25. After a revocation, status names no device of an old format

**Found** by a model that checked the release from outside.

**Showed.** An old build next door passed for a stranger.

**Cause.** Its frames no longer opened under the new radio key.

**Fix.** Such frames are also tried under the first key and the lobby's.

**Tried.** Keeping every earlier key is not needed. See [staying up](../staying-up.md).

**Cost.** None was measured.

**Test.** `TestAnOldBuildIsNamedAfterARevocation`. `old_build_after_revocation` failed at 41fce4a, and holds now.
