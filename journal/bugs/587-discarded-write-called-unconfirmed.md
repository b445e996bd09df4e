# 587. The page called a discarded write unconfirmed

**Found** when `TestDiscardSaysWhichChangeItDropped` failed once, and then passed three times.

**Cause**, from the screen that it left. The page lists a queued write, with its Discard button, while the request that made it may still be open or be repeated. After a discard that request gets `superseded`, and its "Unconfirmed" replaced "Discarded".

**Fix.** A request says nothing once this page has discarded its write. Hiding the button until the answer came would have hidden it for as long as a device is silent.

**Test.** `TestALateAnswerToADiscardedWriteDoesNotCallItUnconfirmed` holds the answer back, and failed before.
