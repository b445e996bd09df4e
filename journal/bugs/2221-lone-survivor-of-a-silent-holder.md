# 2221. A lone survivor waited for a member, though its only other holder had fallen silent

**Fixed.** **Found** by `lab search --sites` on seed 187, as a repair that was 35 s late. It is the kind of [bug 1943](1943-late-repairs-at-sites-in-a-shift.md).

**Cause.** The other holder fell silent beside the owner, and lost its disk at another site, where nobody told that as a loss. The owner wanted a third holder, but at the pace that takes only members, and its group had none. Three strangers beside it had copies.

**Fix.** The rule of bug 2220, by which such a survivor at a linked site turns to strangers, also holds for a holder that has fallen silent.

**Test.** That seed is in `TestSeedsThatOnceFailed`, and fails without the fix. It has no story of its own.
