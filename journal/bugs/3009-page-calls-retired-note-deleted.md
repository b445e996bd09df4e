# 3009: the page called a retired note deleted

**Fixed. Found** by a model that used the page by hand.

**Showed** in the form, where each Save then got 412. Ready said "The whole incident: 100%", and a name that had never existed was "put away at the base".

**Cause.** The form went by the listing, which leaves out what is retired. Ready ignored the answer's `retired`.

**Fix.** The form reads an own item that has a tip and no entry, which has a base bring it back. With none in reach it says why it cannot be edited. Ready says what it has not counted, and the reason says "if there is such an item".

**Cost.** One more request for the form of an unlisted item.

**Test.** `TestARetiredNoteIsNeitherDeletedNorCounted`, in Chromium.
