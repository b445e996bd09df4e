# 3661. A slow answer to one lot keeps all others in doubt (open)

**A fix was built, and taken out because it served an old copy.** **Found** by a model that traced every claim in a run of 5,009 processes ([run 2](../time-at-full-size.md)).

**Showed.** One claim stood at 31 lots for 50 s, and then at 17 for 70 s, on the base and on every crew with a van at the two largest sites. No read was refused under its original, so its maker's island had long been done with it. Three crews stayed at 32 lots throughout the first 50 s.

**Cause,** inferred from that and reproduced in a row of five. A device that hears a teller lack less must show that it includes that teller's catalog. If that takes over 3 s it *follows* the teller, and renews the claim. That renewal showed only that the one lot might still be in the island, but it ripened all 32, everywhere, and outranked the maker's word that the subject had left.

**The attempt** is [partial-renewals.patch](../partial-renewals.patch), which applies to 6fd3911c. A renewal that follows a teller names the lots that it skips, which are those that the teller lacks too. For those the claim lapses 24 s after its last whole renewal, and casts no doubt unless that was ripe. A device that drops the new field doubts all, as before. In a jam every renewal is whole.

| Option | Verdict |
| --- | --- |
| A new claim on the teller, of the difference | That is how [claims bred](2091-claims-on-tellers-breed.md) |
| Hearers ignore a renewal that is about nothing they lack | They forget the claim, and then take it anew from the follower |
| **All pass the renewal on, and only the doubt is narrower** | Built |

**What a second reader found** in the first form, both by scratch tests of old against new:

- A teller's later word that it had everything could be crowded out, and the rest was then not doubted for 40 s. Its first word now keeps that.
- Whole renewals aged out after 30 s, on paths that take 8 s a hop. They now count for a minute. With 12 s a hop, the seventh and eighth of a row still miss a whole renewal, where a follower at every hop used to keep it alive by accident. Without followers the old code misses it from the fifth on.

**Gain.** Run 3 has the first form, and [3564](3564-stale-gap-stops-a-site-at-once.md) besides. [The table](../time-at-full-size.md) has its figures. The skipped lots only shrink until the next whole renewal, and one claim still cast doubt for 140 s.

**Why it was taken out.** With it, `TestABacklogThatTakesMinutesLeavesNoOldCopyServed` served an old version on seed 4, and on none of the other 15. Without it, none of the 16 does. We did not trace that, so it may also be an older hole on a new draw.
The likely cause is a teller that has *some* of a lot's news. It still says that it lacks the lot, so the renewal skips it, and only a witness then stands for that news. Before, following the teller for any other lot covered this by accident. A next attempt should start there.

[Bug 3663](3663-end-outruns-a-follower.md) was seen on the way.

**Test.** `TestATellerKeepsNoOwnerInDoubtWhoseNewsItLacks` is marked.
