# 294. The Go client dates a repeat before it connects

**Found** by a model testing the Go client from outside, on real processes.

**Showed** in 2 runs of 2. After a link outage of 10 s the repeat was saved above a later correction, with too young an age.

**Cause.** The wait for the connection was left out of the date.

**Fix.** As in [257](257-late-first-try.md), a try is dated once it has its connection.

**Limit.** A browser does not tell the page that moment. The page's writes are conditional, so only an age can be short by that wait.

**Test.** `TestATryCountsTheWaitForItsConnection` in `client` failed before the fix, and the case on real processes holds.
