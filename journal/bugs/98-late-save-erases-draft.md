# 98. A save that ends late erases the next note's draft

**Found** by a model testing the page in Chromium.

**Showed** when a second note was begun while the first was being saved.

**Cause.** Leaving the view let go of the draft, so the next form took it up, and the first then cleared it.

**Fix.** A draft stays its form's until its save has ended.

**Cost.** None known.

**Test.** `TestASaveThatEndsLateLeavesTheNextDraft`, in Chromium. It failed before the fix.
