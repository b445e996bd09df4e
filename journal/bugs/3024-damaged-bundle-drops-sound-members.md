# 3024. One bad bit in a bundle's table deleted its sound members of over 4 KB

**Fixed.** **Found** by a model testing cards from outside.

**Showed** on a real node with a slow card, where pinned versions of up to 32 KB go straight into bundles. A start found none of 39 by their signatures, and removed the bundle.

**Cause.** The search for members, `MayBeBundled` and `fitsBundle` had three bounds on a member's size.

**Fix.** All use `bundle.MaxMemberBytes`. To try every end of a packed body up to that would unpack it 32,000 times. So only the ends are tried that the log, the true size or the next member's commit suggests.

**Cost.** A third of 8 to 32 KB that gives way on a full card leaves no copy. A packed member is missed if the log is lost and the next member's commit is damaged too.

**Test.** `TestMembersOfEverySizeOutliveTheirBundlesTable`.
