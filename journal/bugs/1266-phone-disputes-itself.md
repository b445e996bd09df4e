# 1266. A phone's own edit at another device was a dispute

**Found** by a model testing the fix of bug 1103 from outside, on real processes.

**Showed** when a phone crossed a split and edited its marker. It was a regression.

**Cause.** Only an ending replaced the same client's earlier word, and a word that was dated anew lost its client's code.

**Fix.** Every word keeps that code, and replaces its client's earlier ones. One that was dated anew does not, nor a repeat of another's word, since neither shows what the client meant last.

**Test.** `TestAPhoneDoesNotDisputeItself` in `internal/tak`.

**Since** [named words](../tak-named-words.md), that holds only for words over 4 s apart. The test is now `TestAPhoneDisputesItselfOnlyWhereTheAgesShowNoOrder`.
