# 3361. A write waited for one unanswered third after another

**Fixed.** **Found** by a model reading the fix of [bug 1201](1201-third-gives-way-on-stale-word.md), which caused it, and then shown in a story.

**Showed** on a device with many thirds, whose partners it heard and which did not hear it. It neither accepted nor refused any write, though kept copies could have given way.

**Cause.** A request for room waited while any third's partners were being asked. Each third was given up after 2 s, and the next was then asked.

**Fix.** Once a question has had no answer, requests wait for 10 s only for room that no eviction could make.

The same reading found that the fix of bug 3022 had a full keeper refuse the deletion of a name that it does not know, such as a retired one. It takes any write with no body again. That was only read, and has no test.

**Cost.** In those 10 s kept copies can go before thirds.

**Test.** `TestAWriteDoesNotWaitForOneUnansweredThirdAfterAnother` saved nothing before.
