# 1314. Readers are told of a displaced version that its owner had seen

**Fixed while its owner has the receipts.** **Found** by a model reading the manual and the journal (R2.14).

**Showed** when a holder returned after more than eight of the owner's runs had edited the item, and every device had since dropped the witnesses. Its old version was kept and told of.

**Cause.** A commit names eight lines, and a device keeps 4,096 witnesses.

**Fix.** A receipt now says whether its write was signed as the successor of the version below. If that write was saved, and the owner also has the receipt of the shown commit, it lets the body go.

**Left.** After 16,384 more keys those receipts go too. No device then has a record that tells the version from one that an image had forgotten, which must be kept. Only tables without a bound could mend that.

**Cost.** None: the flag shares a byte with another.

**Test.** `TestAVersionThatNoWitnessFollowsAnyMoreIsNotToldOf` in `internal/custody`. `TestAVersionOfWhichEveryProofIsGoneIsNotToldOf` is marked for what is left.
