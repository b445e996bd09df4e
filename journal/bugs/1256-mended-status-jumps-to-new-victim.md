# 1256. A status that was written again moved to the next victim of that ID

A model testing the fix of [1226](1226-unnamed-status-heads-next-victim.md) from outside found it. A program mended the note of its "evacuated" with a second plain `PUT`, while beyond a split the ID was used again. The new victim stood as evacuated.

The device added `about=` only to a new status, so the second version had none, and went by its age.

A status now keeps the `about=` of the write that it replaces, saved or queued. One for a record that the device lists as deleted is about that deletion. `TestAStatusThatIsWrittenAgainStaysWithItsRecord` shows it.

**Cost.** A program that means a later version, or a new record of that ID, must give `about=` or take another label. Refusing the write instead would have refused repeats too.
