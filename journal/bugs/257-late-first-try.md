# 257. A first try that a dead link has held up puts its write above a later correction

**Found** by a model testing the API from outside, on real processes.

**Showed** in 3 runs of 3. A tablet's link dropped out, and its system delivered the abandoned try after a correction. The rightly dated repeat was then saved on top. Over HTTP/2 the late try itself was.

**Cause.** A write's place was fixed by its first arrival, which only bounds its sending from above. The Go client also left the wait for a connection out of its dates.

**Fix.** A repeat that running clocks date earlier moves its write's place back. The Go client dates each try once it has its connection, and on Linux lets the system resend it for only 2 s.

**Limit.** A device cannot tell that a try is late while its client still seems to wait. Other clients should limit resending too, or send a condition, as the page does.

**Cost.** An outage of 2 s during a write ends the Go client's connection, and any read on it. A date that errs high by over 2 s counts against a write whose first try did arrive.

**Test.** `TestARepeatsDateCorrectsATryThatCameLate` in `internal/custody`, and `TestATryCountsTheWaitForItsConnection` and `TestATryIsNotResentForLongerThanADeviceAllowsFor` in `client`, failed before the fix. Both cases on real processes hold.
