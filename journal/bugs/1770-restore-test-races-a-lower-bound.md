# 1770. A test of restore raced a lower bound

**Fixed in the test.** **Found** when `TestARestoredItemKeepsItsFollowUps` failed on a loaded machine.

**Showed** as the follow-up "searched" under "Perhaps about an earlier version", where the test wanted it among the current ones. All three follow-ups were on the page.

**Cause.** That follow-up names no version, so ages decide. `restore` times an export by a version that the device still lists. The test had deleted its only one, so, once more than `clocksDiffer` had passed, the restored age was a lower bound, without the time since the export. The follow-up is a second younger than the record. So the device could not tell the order, and rightly said so.

**Test.** It now keeps another item, which times the export, and waits two seconds before it restores. Its assertions are the same. `TestARestoredAgeIsRightOrALowerBound` covers the lower bound.
