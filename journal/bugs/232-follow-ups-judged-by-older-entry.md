# 232. For a moment, the page judges follow-ups by an entry that is older than the body shown

**Found** by the model that was fixing the page, when `TestAVersionThatIsSignedAgainKeepsItsFollowUps` failed once on a busy machine.

**Showed** until the next refresh, as a follow-up that was filed under the wrong version.

**Cause.** The item is listed and then read, and a new version can arrive between the two.

**Fix.** The entry is brought up to the floor that the read has raised, before follow-ups are compared with it.

**Cost.** None known.

**Test.** `TestFollowUpsAreNeverJudgedByAnEntryOlderThanTheBodyShown`, in Chromium. It failed before the fix. That this race caused the first failure is from reading the code.
