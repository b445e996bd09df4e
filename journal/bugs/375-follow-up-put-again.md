# 375. A follow-up that is put again from another place heads a record never seen

**Found** by a model testing the commands and the page on real processes.

**Showed** with no fault. "Evacuated" was put again with `--type` and a place a metre off, after its record had been replaced, and headed the new record. Without `--type` it stayed about the old one, even once the new one had been read.

**Cause.** With the same body and another place or urgency, `put` counted on the earlier type to carry `about`.

**Fix.** Only a change of urgency alone keeps the earlier type. Any other write names the version last read. If the body is the same and this user has read no later version, it keeps the earlier `about`.

**Cost.** Whoever has read the new record, and only means to correct an old follow-up's place, must give `about` in `--type`.

**Test.** `follow_up_again.txtar` in `cmd/cairn`, which failed before.
