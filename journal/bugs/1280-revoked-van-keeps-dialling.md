# 1280. A revoked van dialled every 3 s

**Fixed.** **Found** by a model reading the code, as a lead. Each handshake costs both ends some kilobytes of a link that may be metered.

**Cause.** The listener closed on a revoked caller without a word. That is also how a broken path ends, so the van did not make the 30 s pause of a refusal.

**Fix.** An end that refuses before any hello sends an empty packet. So it does for its own name, and for a 65th link.

**Not chosen, on paper.** Pausing after every early close would keep a sound van out for 30 s after an outage.

**Test.** `TestARevokedVanDoesNotKeepDialling` in `internal/node`, which failed before.
