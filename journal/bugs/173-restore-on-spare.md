# 173. `restore --vouch`, or of an item that the spare has not heard of, buries a later edit

**Found** by a model testing the operator's tools from outside.

**Showed** when the lost device's partner returned: everybody read the export's text, and a deleted hazard was back.

**Cause.** The restored version was numbered by the clock, and any version under the spare's key outranked any under the revoked one.

**Fix.** A restored version is placed by what it was written over, as in [245](245-restored-text-above-later-edit.md), and numbered just above that. So an unknown later edit stays on top, with its flag, and the restored version is displaced.
An edit that followed the export at once has the very next number, which is below the restored version's. The spare signs that one again, and marks the commit as unvouched, so it keeps its flag.

**Tried.** Going by the restored version's own number, which left edits within two seconds of the export below it. On paper, leaving gaps between quick edits' numbers: edits of the last release have none.

**Cost.** A reader who has seen a later version that is lost, and that the spare never heard of, cannot read the restored one until it is edited.

**Test.** `TestRestoringOnASpareBuriesNoLaterEditOfTheLostDevice` in `internal/fieldtest` and `TestAnEditThatFollowedTheExportAtOnceGoesAboveItsRestore` in `internal/custody` failed before the fix.
