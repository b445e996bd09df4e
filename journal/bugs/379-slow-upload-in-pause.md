# 379. A slow upload that waits out a pause erases a later correction

**Found** by a model testing the fixes on real processes.

**Showed** when a map took 10 s to upload over HTTP/1.1 to a paused owner, and a correction came meanwhile. The map went on top, with an age that was 10 s short.

**Cause.** The system tells only when a connection's last bytes came, and those were the body's.

**Fix.** A request of several segments came at some time since its connection's opening or last answer. If a pause leaves over 2 s of that open, it gets 429 and a place that spans the pause, as over HTTP/2.
The head has that place even if its body never ends.

**Cost.** A write that is sent in a pause, or in the second after, must also be repeated if it is in several segments on a connection that was idle. Its undated repeat has bug 274.

**Test.** `TestAnUploadThatCameSlowlyInAPauseMustBeRepeated` in `internal/api` failed before the fix. On real processes the map gets 429, and the correction stays.
