# 316. On a busy device a reload opens an empty form beside its draft

**Found** by a model running the page's tests again and again under load, in 1 run of 14.

**Showed** as an empty form. The draft was still stored.

**Cause**, by reading. A form waits half a second for a draft's lock, and then takes it to be another tab's. The page before the reload can take longer to let go.
So can the browser to grant a free lock. A new draft then had none, and another tab could write over it, which fits one more failed run.

**Fix.** A tab notes which draft it has, and after a reload waits for that one. When a wait runs out, the browser is asked whether the lock is free.

**Cost.** If another tab takes the draft during the reload, the form opens 20 s late.

**Test.** `TestAReloadWaitsForItsOldPageToLetGoOfTheDraft` and `TestAFormHoldsItsDraftThoughTheBrowserIsSlowToGrantIt`, in Chromium.
