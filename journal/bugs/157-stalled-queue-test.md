# 157. The test of a stalled queue fails by chance

**Found** by CI: `TestStatusAndRequestsNameWhatCutsADeviceOff/stalled_queue` failed 12 of 39 runs at 41fce4a, on a busy machine.

**Showed.** Status said that the queue was full, and never that it held a frame.

**Cause.** The test's set-up was wrong. Its bucket of 200 bytes refused any larger frame instead of holding it, so status told the truth.

**Fix.** The bucket has 1,600 bytes, so it holds every frame. The test asks for the same words. A model that had not written the change found it as strict.

**Cost.** None.

**Test.** The same.
