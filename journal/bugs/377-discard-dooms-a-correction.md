# 377. The page says that a correction will be saved, though the text under it was discarded

**Found** by a model testing the page on real processes.

**Showed** with no fault, alone, with another item ahead in the outbox: write, edit, and discard the first text. The page took further edits, and said of each that it would be saved. On meeting, all were refused as "changed in the meantime". They stayed in the outbox.

**Cause.** A write falls with the one that it was made over, but only deletions were judged before their turn.

**Fix.** Any waiting write or follow-up is refused as soon as the write under it has been refused or discarded, unless some disk may have saved either. The page offers to save it again, and names both causes.

**Cost.** A further write over such a one gets 412 where it got 202.

**Test.** `TestWhatWasMadeOverADiscardedWriteIsRefusedWithoutItsTurn` in `internal/outbox` failed before the fix. The case holds in a browser, with "Edit and save again" for its last edit.
