# 1440. An item can be hidden by the floor of its other spelling (open)

**Found** by a model that listed the remnants, as the cost of [91](91-floor-misses-other-spelling.md).

**Shows** when one owner has two names that differ only in their Unicode form. A user who has read the higher item by the lower one's spelling goes on getting the higher, until the lower is written again.

**No answer serves both** of two users with that past. One repeats the command, and must not go back to an older version. The other means the lower item. Their floors and requests are the same, and the first has the brief's promise. Only a new option could tell them apart.

| Rule, judged on paper | Against |
| --- | --- |
| The exact spelling always wins | The first user's command goes back to an older version, which is bug 91 |
| Refuse the read as ambiguous | The second user still does not get the lower item, and the first loses a right answer |
| All spellings are one item | After a lost disk both exist already, so one would be hidden from every reader |

Nothing is lost. The answer names the item that it gives, in `Content-Location` and `Version.Name`, and a reader without that floor gets the lower one.

**Test.** `TestAnItemIsReadByItsExactNameAfterThatHasFoundAnotherSpelling` in `client` is marked. The test of bug 91 sends the same, and needs the opposite.
