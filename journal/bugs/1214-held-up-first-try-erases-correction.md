# 1214. A first try that a link or proxy has held up erases a later correction

**Fixed** by [named bases](../named-bases.md): a write whose base lacks the latest keeps that as a conflict, however short the delay. What follows is the history of the earlier fixes, whose code and marks are gone.

**Found** by a model reading what [257](257-late-first-try.md) had left.

**Showed** in the test below: the try arrived 5 s after a correction, and went over it.

**Cause.** Arrival counted as sending, even where the try's base showed that it had not known of the correction.

**Fix, in part.** A first try with no condition but `If-Match: *` is saved as a conflict if its base lacks a write that `tip` had been giving for over 2 s. The Go client sends no base on a first try if its look at the tip has failed. The simulator's clients now look up the tip, as the real ones do.

**A first attempt** made a needless conflict in a run of 24 real nodes: a client's look at a paused device timed out, and it sent its floor. A try that arrives while the owner answers nothing now counts as timely. A second attempt excused every try that was read late, and so one behind another request on its connection. It also looked only at the top version, and missed a try that two corrections had passed.

**Second fix.** That try, one with no base, or one that lands within those 2 s, looked exactly like a second writer's. So a request can now say more. The listing that gives the tip gives its time too, and the Go client sends that back as `Cairn-Tip-Ms`.
A try or dated repeat that seems to have been sent over 2 s after that look keeps every write that its base lacks. Writers who only race each other have looked just now. `put`, `rm` and the page send conditions, which cover both.

A new tester found two gaps in its first form, which are closed: a repeat whose look was from before a restart, and `If-None-Match: *` over a later deletion.

**Third fix.** The Go client gives up its look after 1 s, and then sent no time and no base. A new tester showed that such a try still erased a correction, 2 times in 2.
Waiting longer would not do: a look that is held past the correction names it as its base. So a status now gives the device's time too, and a client with no look reckons that for its first try, as `Cairn-Time-Ms`. If the try is held up, it keeps only the writes that came after that time, so a slow link alone makes no conflict. The tester's script holds.

The page now sends `Cairn-Tip-Ms` too, and an outdated base counts under `If-None-Match: *`. Without those, a held-up creation undid a later creation and deletion, unflagged. [1410](1410-held-write-at-empty-start.md) was another gap.

**Left.** An owner whose clock loses time while it is off sees a shorter hold. Also a client that sends neither a time nor a condition, and a try that is overtaken within 2 s of its look. The next paragraph shows that no owner can mend those.

**A third attempt** took out those 2 s. The marked test then passes, but its requests are also, byte for byte and at the same times, those of a second writer that looked at the tip just before the correction. A whole disk would then conflict with itself, with no fault. An owner has only bytes and times to go by, so no fix keeps both promises. 100 seeds of the search did not show that cost, since a simulated look takes no time.

**Cost.** A program that sends an outdated `Cairn-Sent-Over`, and not the tip, gets a conflict. So does one that waits over 2 s between its look and its write, if another writes meanwhile. The API has one more field and two more headers.

**Test.** `TestAFirstTryThatWasHeldUpErasesNoCorrection` and `TestATryThatSaysWhenItLookedErasesNoCorrection` in `internal/custody`, and `TestAWriteThatAProxyHoldsUntilJustAfterItsCorrectionKeepsThat`, `TestAHeldWriteWhoseLookWasSlowTooKeepsItsCorrection` and `TestASlowLookMakesNoConflictWithAnEarlierWrite` in `client`. `TestACreationWithAnOldBaseUndoesNoLaterDeletionUnflagged` has the creation. `TestAHeldUpFirstTryThatLandsRightBehindItsCorrectionKeepsIt` is marked for what is left.
