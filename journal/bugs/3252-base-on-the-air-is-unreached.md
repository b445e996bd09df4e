# 3252. Beside a base with a radio, the base was always out of reach

**Fixed.** **Found** by a model testing the operator's tools from outside, on real processes.

**Cause.** Only a link makes a feed, and with no feed a device that has a home said `unreached`.

**Fix.** A base of which there has been word by radio in the last 30 s counts, since it floods all its news. No frame has changed.

**Left.** In a large island that word can be older, and the flag is then needless.

**Test.** That of [bug 3244](3244-siteless-device-lacks-nothing.md).
