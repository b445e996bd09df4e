# 1209. A dying far end counts as a sound holder

**Found** by a model testing the core from outside.

**Showed** with a laptop at 2% that had no radio. Its notes stayed on the one van that it dialled, though two charged handhelds stood beside that. A base gave all its new writes to such a laptop, beside a far end on the mains. No status showed a risk.

**Cause.** Only radio beacons told that a device is low, stopping or leaving.

**Fix.** A device tells its far ends the same in a message of its own: when a link comes up, at once when it changes, and then every minute, or every 5 s while it is low (`holding/far_word.go`).

**Failed attempt.** A twin first told that it was leaving, too. `TestLinksShowATwinButTakeNoRestartForOne` then failed on 5 of 60 seeds: the twin was still reported 35 s after its end. The likely cause, not traced, is that its last word came later.

**Cost.** One message of 15 bytes a minute each way on every link.

**Tests.** `TestAVanFindsAHolderInPlaceOfAFarEndThatGoes` and `TestABaseSavesOnALowFarEndOnlyIfThereIsNoOther`. The tester's script holds.
