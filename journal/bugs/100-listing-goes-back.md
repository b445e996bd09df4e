# 100. The page's list goes back after its device is wiped

**Found** by a model testing the page in Chromium.

**Showed** as an older caption, a lost Urgent tag and a deleted item listed again.

**Cause.** Floors guarded only bodies.

**Fix.** With each floor the browser keeps what a listing would say of that version. Every entry that is below its floor is replaced by that, as out of reach, and a deletion is left out.
The device filters by its own entry, so for the Urgent list the page also asks about each item that it has read as urgent and that is not listed.

**Cost.** About 300 bytes of the browser's storage for each item that was read. A version that was only listed, and never read, has no floor.

**Test.** `TestTheListAndTheItemNeverGoBackOnAnOlderDisk`, in Chromium. It failed before the fix.
