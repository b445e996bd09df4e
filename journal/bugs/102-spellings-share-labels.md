# 102. Of two spellings of a name, one shows and saves the other's place and urgency

**Found** by a model testing the page in Chromium.

**Showed** on the item's screen and after an edit.

**Cause.** The page took the first entry of a listing by prefix. `put` did the same to find a follow-up's item.

**Fix.** The device says which entry a read finds: `GET /v1/items?owner=&name=`, or `Entry` in Go. The editor takes place and urgency from the read itself.

**Cost.** None known.

**Test.** `TestEachSpellingOfANameHasItsOwnPlaceAndUrgency`, in Chromium. It failed before the fix.
