# 319. Over TLS, an abandoned write's repeat lands on a later correction

**Found** by a model testing the fixes on real processes.

**Showed** after one pause of the owner, as bug 278 did.

**Cause.** The fix of 153 hides TLS from net/http, and the fix of 278 asked the request whether it had come over TLS. Its test made such a request by hand.

**Fix.** The server's own setting is asked.

**Cost.** None.

**Test.** `TestAHangUpOverTLSIsNotTakenForTheWritesArrival` now sends the request as the listener gives it, and failed before the fix.
