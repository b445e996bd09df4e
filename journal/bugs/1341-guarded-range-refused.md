# 1341. A range with `If-Range` is refused on a small budget

**Open, and not yet tried.** **Found** by a model testing the fix of [bug 1217](1217-two-bodies-one-number.md) from outside.

**Shows** when a map of 2 MB was saved with an undated key. A reader with a budget of 1 MB gets a plain range of it. With `If-Range` it gets 503, and the useless advice to read in ranges. b5f928ba gave the range.

**Cause.** Such a version's number may name two bodies, so that fix answers with the whole. We kept it, since a blend is worse than a refusal.

**To try.** A second validator that has the body's digest, which `If-Range` could give in place of the number.

**Test.** `TestAnUndatedWritesBodyCanBeReadInGuardedRanges` is marked.
