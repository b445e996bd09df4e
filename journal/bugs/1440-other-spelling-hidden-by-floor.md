# 1440. An item was hidden by the floor of its other spelling

**Found** by a model that listed the remnants, as the cost of [91](91-floor-misses-other-spelling.md).

**Fixed, but for one read that can mean either item.**

**Shows** when one owner has two names that differ only in their Unicode form. A user who has read the higher item by the lower one's spelling goes on getting the higher, until the lower is written again.

**No answer serves both** of two users with that past. One repeats the command, and must not go back to an older version. The other means the lower item. Their floors and requests are the same, and the first has the brief's promise. So a read that gives nothing but the name still gets the higher item.

| Rule, judged on paper | Against |
| --- | --- |
| The exact spelling always wins | The first user's command goes back to an older version, which is bug 91 |
| Refuse the read as ambiguous | The second user still does not get the lower item, and the first loses a right answer |
| All spellings are one item | After a lost disk both exist already, so one would be hidden from every reader |

Nothing is lost. The answer names the item that it gives, in `Content-Location` and `Version.Name`, and a reader without that floor gets the lower one.

**What was no limit.** The client kept what the name had found as the floor of the lower item itself. So listings and watches left that item out as outdated, and the board gave such a victim as unreadable, for good. None of those is in doubt about which item it means.

**Fix.** What a name has found is a note of its own among the floors, and only a read by that name looks at it. A read whose `Min` is the very version that the exact spelling is listed at means that item, and gets it: `cairn get --min VERSION`. Any other `Min` changes nothing, since a script may always send 1.

**Left.** A floor that an earlier release has kept under the wrong spelling stays. So does one of the page, which has it only if an item's address was typed in the other spelling.

**Tests.** `TestWhatANameHasFoundHidesNoItemThatIsSpeltJustSo` in `client` failed on the listing, the board and the read. `TestAnItemIsReadByItsExactNameAfterThatHasFoundAnotherSpelling` is marked. The test of bug 91 sends the same, and needs the opposite.
