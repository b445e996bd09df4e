# 1471. The repeat of a refused, pipelined edit erases its correction

**Found** by `lab search --order`, as `signed-out-of-order` on seed 69005903 at f04b7324.

**Showed** when an edit and its correction had waited out a pause on one connection. The correction's repeat was read first, and the edit was refused. The edit's repeat then went over the saved correction.

**Cause.** As in [bug 1296](1296-repeat-moves-pipelined-edit.md), both were moved just behind a third write, and so got one time. They were kept apart only while the earlier one still waited.

**Fix.** A try that is moved so goes behind every ticket of its connection.

**Cost.** One pass over the receipts for such a try.

**Test.** `TestARefusedEditsRepeatStaysBehindItsCorrectionOnTheSameConnection` in `internal/custody`.
