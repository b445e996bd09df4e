# 101. An edit on the page changes bytes that nobody touched

**Found** by a model testing the page in Chromium.

**Showed** as a lost byte order mark and CRs, as a caption's spaces changed by ticking Urgent, and as a type of 126 bytes that could not be saved.

**Cause.** A text area hides the first two. Captions were tidied at every save, and the limit for urgent items was used for all.

**Fix.** An edited text gets the old one's mark and each line's ending. A caption is tidied only if it was changed. The limit depends on urgency.

**Cost.** None known.

**Test.** `TestAnEditChangesOnlyWhatWasTyped`, in Chromium. It failed before the fix.
