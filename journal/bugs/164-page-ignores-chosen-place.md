# 164. An edit that attaches a photo is saved at the photo's position against the writer's choice

**Found** by a model testing the commands and the page from outside.

**Showed** after pressing the item's own place, or No place.

**Cause.** The page then sent no place, which to the device means the file's own.

**Fix.** It leaves the place to the device only for an edited text for which nobody chose one.

**Cost.** None known.

**Test.** `TestAnEditKeepsAChosenPlaceAndTheLackOfAnExtent`, in Chromium. It failed before the fix.
