# 1314. Readers are told of a displaced version that its owner had seen

**Open. No fix was built.**

**Found** by a model reading the manual and the journal (R2.14).

**Shows** in the test below: a holder returns after more than eight of the owner's runs have edited the item, and every device has since dropped the witnesses. Its old version is kept and told of, though not as a conflict while the owner has its receipt.

**Cause.** A commit names eight lines, and a device keeps 4,096 witnesses.

| Option | Against |
| --- | --- |
| The owner clears a notice that no holder confirms | Here one does. And a holder that is away looks like none. |
| The owner's receipt lets the body go | A receipt shows that the version was signed here, but not that its successor was written over it. A mistake would erase saved work. |

**Test.** `TestAVersionThatNoWitnessFollowsAnyMoreIsNotToldOf` in `internal/custody`, marked as expected to fail.
