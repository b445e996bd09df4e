# 1402. A program's cancellation or deletion was drawn on the map

**Found** by a model testing the fix of [1300](1300-programs-word-without-server.md) from outside, on real processes. 0f21b032 has it too.

**Showed** as a point named `tak/sos` where the emergency had been.

**Cause.** The TAK server gives an ending no place, but a `put` takes the event's own point.

**Fix.** The map leaves out an ending that has a place.

**Cost.** None.

**Test.** `TestAProgramsCancellationIsNoPointOnTheMap` in `internal/tak`.
