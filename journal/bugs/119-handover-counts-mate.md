# 119. `handover` counts a crew-mate that returns from a break

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** Both devices of a crew were called safe while the crew that stayed had 31 of 55 items.

**Cause.** Any device that was not of the group at that moment counted as one that stays.

**Fix.** A handover asks each candidate, which says whether it hands over itself, or was called safe in the last 30 minutes. Without `--to` it asks none that was of the group or the crew in that time.

**Cost.** Crews that were one group in the last half hour need `--to`. A device that was called safe takes no handover for 30 minutes, unless it restarts.

**Test.** `TestAMateOnABreakIsNoDeviceThatStays` and `TestADeviceThatHandsOverTakesNothingOver` in `internal/custody`. Both failed before the fix, and the script that first showed the bug now holds.
