# 100. The page's list goes back after its device is wiped

**Found** by a model testing the page in Chromium.

**Showed** as an older caption, a lost Urgent tag and a deleted item listed again.

**Cause.** Floors guarded only bodies.

**Fix.** With each floor the browser keeps what a listing would say of that version. Every entry that is below its floor is replaced by that, as out of reach, and a deletion is left out.

**Cost.** About 300 bytes of the browser's storage for each item that was read. A version that was only listed, and never read, has no floor.

**Still open.** The device filters by its own entry, so the Urgent list can lack an item that All marks as urgent. The test's last step shows that, and is expected to fail.

**Test.** `TestTheListAndTheItemNeverGoBackOnAnOlderDisk`, in Chromium. It failed before the fix.
