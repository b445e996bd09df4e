# 1676. An owner's repeated offer spoilt the age that its backup had

**Fixed.** **Found** by `lab search --wide` on seed 92001051, as `latest-not-on-top`. The seed fails at 8756eff2 too.

**Trace.** A wiped owner whose clock is three hours slow saves an edit under a lower number. Owner and backup restart, and the owner offers the edit again, with an age that rests on its own wall clock.
The backup's age rested on its own, which counts for more. But it had noted no age for the body in this run, and so took the worse one. When the forgotten version turned up, the owner had no evidence but its own clock's, and left the earlier write on top. Both were kept, as a conflict.

**Fix** (`holding/shelf.go`). A body takes no time that is less trusted than the one that it had at the start.

**Test.** `TestAnOwnersRepeatedOfferSpoilsNoBackupsAge` failed before on 4 seeds of 4. The seed's other item is [bug 1677](1677-writes-within-two-seconds.md).
