# 3278: beside a spare base, each short break sent all that rests to the vans

**Fixed. Found** by a model that tested the fix of [3340](3340-lost-mate-is-not-replaced.md) from outside.

**Cause.** A base asked whether its mate's *name* had ever been revoked, which holds for the spare that has replaced it too.

**Fix.** It asks about the key with which the mate last linked, which is in the note of [3277](3277-base-forgets-its-mate.md). It costs nothing more.

**Test.** `TestAShortBreakBesideASpareBaseMovesNothing`.
