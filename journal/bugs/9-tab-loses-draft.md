# 9. Closing the tab loses a draft, and Enter saves an empty note

**Found** by a model that checked the release from outside.

**Showed.** In Chromium.

**Cause.** Drafts were in the tab's own storage, and Enter in the name submitted the form.

**Fix.** Each draft has its own key in the browser's storage, and a lock while its form is open. Enter moves on.

**Tried.** One shared key let two tabs clear each other's text. See [the page](../page.md).

**Cost.** None was measured.

**Test.** `TestClosingTheTabLosesNoDraft` and `TestEnterInTheNameMovesOnAndSavesNothing`.
