# 3240, 3241. An export hid conflicts

**Fixed.** **Found** by a model testing the operator's tools from outside, on real processes.

**Showed** in two ways. A base's archive lacked a saved text that was in conflict, and said that it lacked nothing (3240). After a courier's import, the far site's board closed a victim's record that was in conflict (3241).

**Cause.** An export counted only the displaced bodies on its own device, and had no place for a notice.

**Fix** (`storage/archive`). The record of what an export lacks names each item with a displaced version. `export` and `unpack` say so, and `import` takes each as a neighbour's notice. Earlier releases skip the field.

**Left.** No export has a displaced body. One carries a discard only of the version that its commit names ([3261](3260-what-the-fixes-of-writes-and-restore-broke.md)), so a site that only couriers reach shows any other flag until somebody discards that version there.

**Test.** `displaced_me.txtar`.
