# 273. An edit behind an unconfirmed correction of a layer's place undoes it

**Found** by a model testing the commands from outside.

**Showed** with one split: both writes were saved in order, and the layer was back at its file's place, 10 km off.

**Cause.** To spare work, a file's place was fixed when the request came if a saved version was at hand. A signed write that lay between was not seen.

**Fix.** That shortcut is gone. A place that is not given is always chosen when the write is signed.

**Cost.** The earlier file is parsed once more for each such edit, while the radio waits.

**Test.** One row of `TestAWriteSetsKeepsOrRemovesItsPlace` in `internal/api` asked for the shortcut, and now forbids it. The case holds on real processes.
