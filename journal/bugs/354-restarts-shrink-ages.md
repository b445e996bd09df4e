# 354. Each restart takes a link's delay off ages that were right

**Found** by a model testing the fixes on real processes. A fix of [bug 313](313-age-stays-short-after-many-starts.md) caused it.

**Showed** on a link that delays each frame by 300 ms, when its two devices restarted in turn. After 16 restarts an age of 57 s was 4.4 s short, and was given as measured.

**Cause.** A restarted device took its neighbour's age however little that differed, and so took the hop's error too. The neighbour took that back at its own start.

**Fix.** That fix was undone, so a difference of under a second changes no age.

**Cost.** Bug 313 was open again, until another fix.

**Test.** `TestADelayedNoticeBendsNoAgeAfterAStart` in `internal/news` fails with that fix.
