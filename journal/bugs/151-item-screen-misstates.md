# 151. The item's screen misstates an age, the check and the holders

**Found** by a model testing the page in Chromium.

**Showed** as a re-created item with its deletion's age, "Checked" frozen while the device was down, and "Saved on two devices" when status knew of one.

**Cause.** The facts came from the last read even if that was the deletion, were drawn only after an answer, and the page could not ask about one item's holders.

**Fix.** A deletion is no longer described once the item is listed. The facts age by themselves. A listing marks an own item that has no known second holder (`one_holder`), and the page says so.

**Cost.** None known.

**Test.** `TestAnItemThatIsWrittenAgainDoesNotHaveItsDeletionsAge`, `TestTheTimeSinceTheCheckGoesOnWhileTheDeviceIsDown` and `TestAnItemWhoseBackupIsLostIsNotCalledSavedOnTwo`, in Chromium. They failed before the fix.
