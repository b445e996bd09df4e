# 413. A reused key with another urgency or place is told "saved"

**Found** by a model testing the commands on real processes.

**Showed** when the same key and body came again with `--urgent` and another `--place`. The command printed "Saved", and neither had changed.

**Cause.** A repeat is told by its key, name and body alone, since [bug 94](94-key-does-not-settle.md).

**Fix.** That stays. The API compares the urgency, type, place and extent that a request gives with the version or queued write that answers it. If one differs, the answer names it in `Cairn-Other-Labels`, and `put` exits 2,
unless it is the place "here", which is where the first try was made. A request that calls itself a first try gets 422 `other-labels`.

| Option | Why not |
| --- | --- |
| 422 for every such request | Built first. It [broke the last manual](../kept-manual.md): a repeat with a new fix, or with only its key and body, could never be settled. |
| Put the labels into a write's identity | Marks in old commits would no longer match their repeats, and a repeat with a new fix would be another write to a device that has lost its disk. |
| Save the new labels as a further version | One key would make two versions, and a late first try could undo them. |

**Limit.** Once the version has been written over, its labels are gone, and its repeat gets the first answer. A follow-up's `about` is not compared, since `put` works that out anew.

**Test.** `TestARepeatIsNotToldThatOtherLabelsAreSaved` in `internal/api`. The case on real processes failed before the fix, and holds with it, as does that of bug 94.
