# 10. Beside hidden writers an old copy is served for 150 s

**Found** by a model that checked the release from outside.

**Showed.** A reader 104 m from two holders served its old copy, with no fault.

**Cause.** The clock of doubt began late, stood still without a fresh state, and went with the link.

**Fix.** All bulk senders keep a hush, in which a silent neighbour is called by name. Only silence there ends a gap.

**Tried.** [Silence](../silence.md) has the options, the formula of the chance that is left, and the failed attempts.

**Cost.** The hush takes about 3% of the air.

**Test.** `TestNoOutdatedCopyOutlastsAMinuteBesideHiddenSenders` and `TestDoubtFailsNoMoreOftenThanItsFormulaSays`. The story that first showed it passes now.
