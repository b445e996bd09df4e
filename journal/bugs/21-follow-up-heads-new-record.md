# 21. A follow-up about a deleted record heads a new one

**Found** by a model that checked the release from outside.

**Showed.** In Chromium, a new record stood under the old one's "evacuated".

**Cause.** The version that it was about was looked up when the form opened.

**Fix.** It is about the version that its writer saw, which the draft and the address keep.

**Tried.** [Follow-ups](../follow-ups.md) has each way, and the rejected options.

**Cost.** In doubt a follow-up is demoted.

**Test.** `TestAFollowUpIsAboutTheRecordThatItsWriterSaw`.
