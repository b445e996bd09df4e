# 1377. A wiped owner leaves an earlier write on top for five minutes

**Fixed.** **Found** by `lab search --order`, as `latest-not-on-top` on seed 63005072.

**Showed.** An owner lost its disk before it had judged a fork. Readers were told of the conflict, but the later write stayed below.

**Cause.** Both holders claimed it within 2 s of the owner's start, before its catalog had the item. It answered only that it lacked the body. They took their audits for done, and the next was due in five minutes.

**Fix.** A holder repeats its audit while the owner has not ruled on an outranked body.

**Cost.** One audit every 10 s, for as long as that lasts.

**Test.** `TestAForkIsShownAgainToAWipedOwnerThatHadYetToHearOfItsItem` in `internal/custody`.
