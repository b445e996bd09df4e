# 1341. A range with `If-Range` is refused on a small budget

**Fixed in part.** **Found** by a model testing the fix of [bug 1217](1217-two-bodies-one-number.md) from outside.

**Shows** when a map of 2 MB was saved with an undated key. A reader with a budget of 1 MB gets a plain range of it. With `If-Range` it gets 503, and the useless advice to read in ranges. b5f928ba gave the range.

**Cause.** Such a version's number may name two bodies, so that fix answers with the whole. We kept it, since a blend is worse than a refusal.

**Fix.** A large body's answer has `Cairn-Body-Tag`, which holds its digest. With that in `If-Range` any version gives its range. The refusal now says so.

**Left.** A client that gives the ETag. Its request is the same whether its other parts are of this body or of another with the same number, and the device need not have heard of that one.
Putting the digest into the ETag would mend that, but the manual promises an integer there, and programs use it as their floor.

**Cost.** One more header.

**Test.** `TestABodyTagGuardsARangeOfItsOwnBodyAlone` in `internal/api`. `TestAnUndatedWritesBodyCanBeReadInGuardedRanges` is marked for what is left.
