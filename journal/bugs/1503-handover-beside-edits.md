# 1503. A handover did not end while others went on editing

**Fixed in part.** **Found** by a model testing under load from outside.

**Showed** on 16 real nodes that edited two notes a second. A device with copies of those was not called safe in 240 s, against 11 s with no edits.

**Cause.** Each later version of a listed copy was new cargo.

**Fix** (`holding/cargo.go`). A copy that was saved after the handover began is left out, if its owner has answered that it stays, and has been heard in the last 10 s. That owner was not asked to show the bytes, which was [bug 1671](1671-handover-trusts-a-later-edit.md).

**Still slow.** A second tester's seven handovers all ended, after 24 to 133 s on a busy machine. Edits of backups remain cargo, as do those of an owner that `--to` does not name, and each needs a new stocktake.

**Test.** `TestAHandoverEndsWhileThoseWhoStayGoOnEditing` failed before. The first script now ends after 69 s. `TestAHandoverToTwoEndsSoonWhileOthersGoOnEditing` is marked.
