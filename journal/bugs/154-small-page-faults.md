# 154. The page is blank with a token in its address, garbles Latin-1, and promises a note that will not come

**Found** by a model testing the page in Chromium.

**Showed** in those three cases.

**Cause.** The page gave the browser's history its address without the password, which is refused. All text without a charset was read as UTF-8. Every failed read said "It appears by itself".

**Fix.** History gets the fragment alone. Text in which no letter is valid UTF-8 is shown as Latin-1. Only a listed item is said to appear.

**Cost.** Text in another 8-bit charset that does not say so shows wrong letters, not replacement marks.

**Test.** `TestThePageOpensWithTheTokenInItsAddressAndShowsLatin1` and `TestANoteThatWasNeverPublishedIsNotSaidToBeComing`, in Chromium. They failed before the fix.
