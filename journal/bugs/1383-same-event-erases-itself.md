# 1383. One event that was put on three devices replaced itself

**Found** by a model testing the fix of [1300](1300-programs-word-without-server.md) from outside, on real processes. That fix brought it in.

**Showed** with no fault. The third put of a cancellation brought the emergency back.

**Cause.** The copies had one id, and each later one named the earlier. So they named each other.

**Fix.** A stamp's id covers the names in it, as a TAK server's word always has, so no ring can form. The very same event keeps the stamp of its item's last version.

**Cost.** None.

**Test.** `TestOneEventThatIsPutOnSeveralDevicesStands` in `internal/tak`, and the seeded `TestAProgramsWordIsNeverGoneButForOneThatCouldHaveBeenMadeOverIt` in `internal/cot`.
