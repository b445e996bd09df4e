# 1250. A low holder leaves its handover to a restarted one, which sees no need

**Found** by a model testing the fix of [bug 1001](1001-restart-evicts-battery-handover.md) from outside.

**Showed** after two devices had taken records from two that died. One of them restarted, and the other ran low beside a charged third device. The records ended on the restarted one alone.

**Cause.** The holder with the lowest ID finds the next. After its restart that one counted the dead holders, so each waited for the other.

**Fix.** A low device waits for another holder only while it overhears that one placing their versions, for 20 s at a time, and not in its last minute.

**Failed attempt.** At first it still waited for its own partner, which does see the need. That left [bug 1253](1253-low-backup-waits-for-owner.md).

**Cost.** Two holders may both send a version: in the last minute, at a stop, and where one transfer takes over 20 s. That was not measured on a whole shift.

**Test.** `TestALowHolderDoesNotWaitForOneThatHasRestarted`. The tester's script holds.
