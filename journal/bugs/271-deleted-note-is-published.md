# 271. A waiting note that is deleted during a restart is published first

**Found** by a model testing the page in Chromium.

**Showed** after the page had said that nobody else saw the note. A neighbour read it before the deletion was saved.

**Cause.** A deletion dropped only the writes whose stamps lay before its own. No clock orders a repeat from before a start against a write of the last run.

**Fix.** A deletion also drops the write that it names in `Cairn-After`, and those that that one names.

**Cost.** None known.

**Test.** `TestADeletionDropsWhatItWasMadeOverThoughNoClockShowsTheOrder` in `internal/outbox`.
