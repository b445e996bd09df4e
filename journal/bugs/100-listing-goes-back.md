# 100. The page's list goes back after its device is wiped

**Found** by a model testing the page in Chromium.

**Showed** as an older caption, a lost Urgent tag and a deleted item listed again.

**Cause.** Floors guarded only bodies.

**Fix.** With each floor the browser keeps what a listing would say of that version. Every entry that is below its floor is replaced by that, as out of reach, and a deletion is left out.
The device filters by its own entry, so for the Urgent list the page also asks about each item that it has read as urgent and that is not listed.

**Cost.** About 300 bytes of the browser's storage for each item that was read. A version that was only listed, and never read, has no floor.

**Test.** `TestTheListAndTheItemNeverGoBackOnAnOlderDisk`, in Chromium. It failed before the fix.

## A listing that goes back after a crash

An outside check saw that 13 times, and read two, which were marked `behind`. **Reproduced, and struck as no wrong answer.** The catalog is synced every 10 s, or before a version is served. So a power cut takes back news that was only listed.

`TestAfterAPowerCutAListingHasWhatWasReadAndSaysThatItMayLackTheRest` cuts the power at 20 moments, and looks at every tick after the start. On 200 seeds, no listing went below a version that had been read, and each that went back was marked `behind` until it had come forward again.

If all who had that news have left meanwhile, the device gets level without it, and the mark goes. It then lists what it would have, had the news never come. No promise covers a version that was only listed, and the manual now says so.
We did not make listings wait for a sync. At 30 writes a second every listing would cause one, and a stalled card would stop the board.
