# 706. A cancellation hid that another crew had found the victim

**Found** on real processes, by following the manual.

**Showed** across a split. One crew marked a victim `found`, and the other then marked the report `cancelled`. After the merge all boards had it closed, with no dispute.

**Cause.** `cancelled` is the last status, so it passed for a step onward.

**Fix.** It must name the status that it takes back, as a step back must. Otherwise that status stays, and the record is disputed. The page names what it showed.

**Test.** `TestStatus` in `internal/board`.
