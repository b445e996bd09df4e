# 1348. A handover made a conflict of an ordinary edit

**Fixed.** **Found** by a model tracing a story that failed on one seed with the patch for [1320](1320-wiped-device-hears-finder-first.md). The patch had only shifted the timing.

**Showed** when an outdated backup was handed over, and its taker heard of the edit between the stocktake and the transfer. All readers were told of a displaced version, until a holder of the edit answered.

**Cause.** The taker had to guess whether the body was displaced or only outranked by news ([222](222-handed-backup-called-displaced.md)), and went by what it knew at the stocktake.

**Fix.** The sender says so in its request for room, in a spare bit. The taker's table is gone.

**Cost.** None. A taker of an earlier build goes on guessing, and this build takes what such a build hands over for displaced.

**Tests.** `TestAHandedOverBackupIsNoConflictWheneverItsTakerHearsOfTheEdit` failed before.

Two leads beside it got stories, which pass without the fix too:

| Lead | What the story shows |
| --- | --- |
| An outdated pin abroad that was handed over twice left a displaced file | The taker sets such a body aside, unlisted, until it sees the edit. It then lets it go: `TestAnOutdatedPinAbroadCanBeHandedOverAgainAndAgain`. If the file was listed, it was this bug |
| A deleted record whose name was in use again was handed over | Only unsigned news called it deleted, so it could have been a live record's last copy. It is not served, and goes with the proof: `TestAHandedOverRecordThatNewsCallsDeletedIsNeverServedAndGoesWithTheProof` |
