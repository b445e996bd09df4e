# 40. A body that cannot fit is sent again and again

**Found** by a model that checked the release from outside.

**Showed.** The story failed 171 seeds of 300 under the default policy, which a switch to `lru` had hidden.

**Cause.** A cache with an eighth free never ranked its copies again, so any newcomer evicted them; and four smaller causes.

**Fix.** Copies are ranked whenever the largest item would not fit.

**Tried.** We first suspected the crowded backup. [Eased stories](../eased-stories.md) has each cause and its gain.

**Cost.** None was measured.

**Test.** `TestNobodyKeepsSendingWhatCannotFit`, under the default policy again.
