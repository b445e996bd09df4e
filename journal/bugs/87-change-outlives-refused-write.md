# 87. An edit or deletion of a waiting note erases the record that the note was refused for

**Found** by a model testing the page in Chromium.

**Showed** on a wiped owner that was alone and reused a name. The first write was refused, the second saved, and the old record was on no disk.

**Cause.** A waiting write has no version, so the page sent its change with no condition.

**Fix.** Every write of the page has a condition. Over a waiting write that is its key (`Cairn-After`), so the change falls with it. The Go client has `After`.

**Cost.** A deleted note stays in the outbox until a neighbour appears. The page shows only its deletion.

**Test.** `TestAChangeFallsWithTheWaitingWriteThatItWasMadeOver`, in Chromium. It failed before the fix.
