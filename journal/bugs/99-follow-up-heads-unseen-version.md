# 99. "Evacuated" heads a version that its writer never saw

**Found** by a model testing the page in Chromium.

**Showed** if the form was reopened, or the page showed an outdated body.

**Cause.** `about` was the catalog's version when the form opened.

**Fix.** Commit e7c6241 had already fixed it: the version on the screen goes into the form's address and its draft.

**Cost.** None known.

**Test.** `TestAFollowUpIsAboutTheRecordThatItsWriterSaw` and `TestAFollowUpFromAnOutdatedCopyIsAboutThatCopy`, from that commit. They were not run against the release again.
