# 173. `restore --vouch`, or of an item that the spare has not heard of, buries a later edit

**Found** by a model testing the operator's tools from outside.

**Showed** when the lost device's partner returned: everybody read the export's text, and a deleted hazard was back.

**Cause.** The restored version was numbered by the clock, and any version under the spare's key outranked any under the revoked one.

**Fix.** A version that keeps an earlier one's age is marked as restored. It is numbered just above all that its owner knows of, and between it and another version the numbers decide. So an unknown later edit stays on top, with its flag, and the restored version is displaced.

**Tried.** On paper, letting the later edit win by its time. The spare would then sign a revoked key's text, and clear its flag.

**Cost.** A reader who has seen a later version that is lost, and that the spare never heard of, cannot read the restored one until it is edited.

**Still open.** An edit that is numbered within two seconds of the exported version may be below the restored one. It is then displaced, and readers are told. A quick edit takes the very next number, so none is free between the two. The case "edited at once" of the test is expected to fail.

**Test.** `TestRestoringOnASpareBuriesNoLaterEditOfTheLostDevice` in `internal/fieldtest`, which failed before the fix, and `TestARestoredVersionIsPlacedByItsNumberNotItsAge` in `internal/history`.
