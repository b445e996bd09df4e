# 495. On a busy device a second tab opens the first one's draft

**Found** in one run of the page's tests under heavy load.

**Cause**, by reading. Since [316](316-reload-misses-draft.md) a form waited half a second for a draft's lock, and then asked whether it was free.
If the browser granted it just as the wait ended, it was not yet free again, and a new draft went on without it.

**Fix.** The form first asks whether it is free, which has no time limit, and waits only for one that is not.

**Test.** `TestAFormHoldsItsDraftThoughItIsGrantedAsTheWaitEnds` stages that order, and failed before.
