# 394. A test of the page imports over a connection that its restarted device has closed

**Found** by a model running the page's tests at a load of over 100.

**Showed** once, in `TestTheListAndTheItemNeverGoBackOnAnOlderDisk`, as "broken pipe".

**Cause.** By reading, the test restarts a device within milliseconds, and its busy client had not yet seen the idle connection close. Go does not send an upload again. The client reported that rightly.

**Fix.** These tests' clients keep no connection open. No step or limit has changed.

**Test.** None: the race was not reproduced.
