# 22. The item's screen shows no version

**Found** by a model that checked the release from outside.

**Showed.** In Chromium. The requirements ask for a version with every read.

**Cause.** The page left it out.

**Fix.** The item's details show it.

**Cost.** None was measured.

**Test.** `TestSearchingFollowingUpAndKeeping`.
