# 1731. In a full crew of three, a device that dies for good leaves versions on one disk for half an hour

**Open, and within the promises.** The release before does the same. **Found** by [the outside check of holders](../outside-check-of-holders.md).

**Showed.** Three devices with budgets of 3 MB saved photos until they were refused, and one was switched off for good. After 95 s, 21 of 54 photos had one pin, and 17 under the release before. The room that the refusals had kept was free. A crew of five had two pins of each by then.

**Cause.** A silent device counts as missing only if two others are still heard, and a survivor does not count itself. Otherwise it may have walked away, so its versions get only thirds, and a budget that is half full takes none. A repair follows after 30 minutes, or as soon as the device tells of a lost disk.

**Not tried.** To count the survivor itself would also copy everything whenever one of three walks away.
