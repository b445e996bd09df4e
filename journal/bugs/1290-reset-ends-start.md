# 1290. One reset ended a start's wait for its own items

**Fixed.** **Found** by a model testing the fix of [bug 1040](1040-start-levels-with-first-link.md). A slow link was bringing a base its own items. It was reset after 55 s, the base went on, and saved 10 of 20 writes over later versions.

**Cause.** So that a link which only flaps holds no start up for ever, no redial was awaited after 42 s.

**Fix.** A far end whose last word was that it owes some of the device's own items is awaited for 15 s after any break.

**Cost.** A link that keeps breaking holds the start up until it has brought those.

**Left.** After a longer outage the device goes on, as after any split. A version that it then writes over is kept as displaced.

**Test.** `TestAResetDoesNotEndAStartsWaitForItsOwnItems` failed before.
