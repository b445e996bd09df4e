# 2274: the first word of a device is aired as an alarm

**Open.** It costs air, and shows no wrong state. **Found** by counting the bytes that `cairn fleet` adds to the beacons of `harbor`.

**Cause.** A device that is in the table, and has not been heard of, counts as missed, since both of its times are "long ago". Its first word then looks like the end of a trouble, and gets the beacons' one place for alarms three times.

**Effect.** That place took 498 KB of the fleet's 1,244 KB in the first 240 s of `harbor`, and was used in most beacons of the first minute. A true alarm can wait behind such words after a start. That delay was not measured.

**Fix.** [The patch](2274-fix.patch) has it, with its test. `missed` in `presence/silence.go` must ask for `d.heardAt > wire.LongAgo`. With four crews, 284 beacons in 30 s had such an alarm without that, and none with it. It changes the beacons of every run, so it waits for figures that are measured anew.
