# 255. `displaced me/NAME VERSION --out --discard` erases what it has not saved

**Found** by a model testing real processes from outside.

**Showed** as a file with no place, urgency or age, and a second later no device had the version.

**Cause.** The command compared its argument with the listed names as text. With `me`, or another spelling, it found none and wrote empty fields beside the body that the device gave it.

**Fix.** The device says which item is meant. Nothing is printed or saved of a version that it does not list.

**Cost.** One more request.

**Test.** `displaced_me.txtar` in `cmd/cairn`. It failed before the fix.
