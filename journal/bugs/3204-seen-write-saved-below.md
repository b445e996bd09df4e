# 3204. A repeat with `seen` was saved below the version that it named

**Fixed.** **Found** by a model testing writes from outside, on real processes.

**Showed** after an owner's folder was put back. The writer could not read its own saved write, and the earlier text stayed on top while the owner was off.

**Cause and fix** (`writing/condition.go`). A repeat is numbered above what its condition names, but only `If-Match` and `Cairn-After` counted. The highest `seen` now counts as `If-Match` does. It costs nothing, and nothing else was tried.

**Test.** `TestARepeatGoesAboveTheVersionThatItHasSeen`.
