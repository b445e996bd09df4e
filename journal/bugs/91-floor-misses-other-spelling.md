# 91. `cairn get` goes back to a lower version when a name has two spellings

**Found** by a model testing real processes from outside.

**Showed** when an owner lost its disk and wrote a name anew in another Unicode form. After the islands joined, the same command gave the older item.

**Cause.** The client raised only the floor of the spelling that was found.

**Fix.** It keeps a floor under the name as asked, too. A device gives the other spelling to a read whose floor only that one meets, so the name goes on finding what it found.

**Cost.** That reader cannot get the lower item by its exact name until it is written again.

**Test.** `TestANameKeepsItsFloorWhenItComesToFindAnotherSpelling` in `client` failed before the fix. `TestEachSpellingIsFoundUnlessOnlyAnotherMeetsTheFloor` covers the device's side.
