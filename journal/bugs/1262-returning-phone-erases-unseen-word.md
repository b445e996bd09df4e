# 1262. A phone that came back replaced words that it was never shown

**Found** by a model testing the fix of bug 1103 from outside, on real processes.

**Showed** when a phone sent an edit and a deletion that had waited while another crew wrote "GAS LEAK".

**Cause.** What stood on the device was taken for what the client had seen.

**Fix.** Each session remembers what it was sent and when, by the client's clock, and `session.had` alone says what a writer knew. A client's next session takes over what was sent before its last sign of life. A word is dated only after those that it replaces, so the later one stays under the uid.

**Not chosen.** The same rule for clients that never report themselves, judged on paper: a program that connects for each event would dispute its own last one.

**Left.** A word that was sent into a stalled connection counted as shown. [1297](1297-tak-guesses-what-was-seen.md) has since replaced the rule.

**Cost.** A new client gets its first event 0.25 s later, or up to 3 s if it keeps sending. A waiting edit of another client's word is disputed if it reaches another device, or one that has started again. The seeded story's phone now waits after a restart until it has been sent the picture, which its account had assumed.

**Test.** `TestAWaitingEditReplacesOnlyWhatItsPhoneHad`, `TestAnEditThatWasHeldUpReplacesNoLaterWord` and `TestAProgramThatConnectsForEachEventDisputesNothing` in `internal/tak`.
