# 335. A far read does not get the newest version after islands have rejoined

**Found** by CI, at 76562e7. The test passed at b333c48.

**Showed** in the simulator, with 600 devices: a minute after the bridge had formed, a traveller's read with a floor ended `only-older` after its 30 s. No answer was wrong.

**Cause.** Not traced. It may be a regression, or an older weakness that another draw of the radio has met.

**Fix.** Not tried.

**Test.** `TestThreeIslandsRejoinOverOneThinBridge` is marked for that outcome of its last reads. It stops there, so its later reads and its final check do not run while the bug shows.
