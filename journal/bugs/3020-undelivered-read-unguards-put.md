# 3020. A read that delivered nothing let `put` erase a colleague's body

**Fixed.** **Found** by a model testing the commands from outside, on real processes.

**Showed** after a failed `get --out`, a preview, `board`, or a queued `rm` that was discarded. The same user's `put` then erased a body that they had never got, with no conflict.

**Cause.** The commands keep what was shown apart from the floor, but fell back on the floor for a user with no other past with the item, and on the base of their first key. Both rise without a body being delivered. The first fallback served releases up to b5f928ba, which kept only floors.

**Fix** (`cmd/cairn/guard.go`, `past.go`). Both fallbacks are gone. Those early floors are copied once, when no folder of shown versions exists and no later release has met them. A floor can still stop a write over something later, but never lets one erase. A board counts as a sight of the records whose bodies it shows, and not of their statuses' notes.

**What failed.** Ignoring the floor altogether let `rm` go unguarded after a look, and turned refusals into conflicts; `seen.txtar` caught the second. Counting no board as a sight made the correction of a record a conflict, which `board_behind.txtar` caught.

**Cost.** An early floor of an item that its user has not touched under 8756eff2 or 68afbae6 no longer counts as read, so a `put` keeps the earlier text as a conflict. A user of 8756eff2 who has never been shown any body has their floors taken for early ones, since nothing tells them apart.

**Test.** `undelivered_first.txtar` failed before. The set-ups of `seen.txtar` and of bug 1381's test, which imitate an early release's state, now also remove or add what the conversion goes by. Their checks are unchanged.
