# 1263. A word for named contacts was replaced by a client that never got it

**Found** by a model testing the fix of bug 1103 from outside, on real processes.

**Showed** without any fault. One client sent "GAS LEAK" to Medic only, and another sent the old "safe" to all.

**Cause.** A new word was judged against the words for every audience, and not against its writer's view.

**Fix.** That of bug 1262. A word that nobody has replaced for all its addressees stays until a writer has had it.

**Test.** `TestAWordForOneIsReplacedOnlyByOneWhoHadIt` in `internal/tak`.
