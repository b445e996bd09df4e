# 3045. Past 4,096 far names, TAK, watches and keeps went silent

**Fixed** for TAK and the board. **Found** by a model testing home sites from outside, on real processes. [Bug 2342](2342-too-many-far-markers-are-silent.md) had since added instalments.

**Cause.** The base sent nothing of a larger selection, and only a listing said so.

**Fix.** [TAK's items need no listing](../whole-picture.md), so the extra questions for markers and records, and TAK's warning, are gone. Other large selections keep their instalments. They are now whole once all have come, and a running watch that falls behind sends `reset`, whose listing says why.

**Rejected.** With no limit, one open watch of everything would bring a site all the incident's news, which is what home sites are there to prevent. A new kind of event would be taken for an item by the Go client of 68afbae6.

**Left.** What bug 2342 left: a selection of notes that changes faster than its instalments stays `too-many`.

**Tests.** `TestThePictureAndDeletionsComeUnaskedHoweverManyThereAre`, with 20,000 markers, `TestTooManyAreWholeOnceAllHaveCome` and `TestAWatchThatFallsBehindOtherSitesIsResetOnce`.
