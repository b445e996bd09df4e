# 1602. A cancellation closed a found victim whose record it had never seen

**Showed.** With no fault: one device recorded a victim as `found`, and another marked it `cancelled`. Only a follow-up's status was protected.

**Fix.** A record's own status stands until a follow-up names it. [The entry](../board-named-status.md) has the options and the cost.

**Test.** `board_own_status.txtar` in `cmd/cairn`, `TestStatus` in `board`, and `TestACancellationClosesNoVictimWhoseRecordWasOutOfReach` in `page`.
