# 2411. A base that has just started is `unknown` for 30 s

**Open.** It is a needless flag. **Found** in the runbook's rehearsal, where one of two new bases stayed `unknown` on the other for between 17 and 32 s.

**Cause**, from reading the code. A device first takes its vitals at its first beacon, and a link on a cable can be up before that. `presence.OwnAfar` then has nothing to send, but notes that it has told the far end, and waits its 30 s.

**Mended so far.** The sentence blamed the range or the release. It now names a start as the usual cause.

**Left.** `OwnAfar` should note nothing while the vitals are unknown. That changes what the simulated links carry, and so every seed with a link.
