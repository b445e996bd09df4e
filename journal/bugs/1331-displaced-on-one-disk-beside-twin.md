# 1331. A displaced version stays on one disk after damage

**Fixed.** **Found** by a model running `lab search`, on `--order` seed 52202551 and `--chain` seed 54200363.

**Showed** when an owner's file of a displaced version was damaged. 130 s later the other holder still took the owner for its partner. The twin in the first seed had no part in it.

**Cause.** Two scrubs read displaced bodies. Custody's told the partner of damage. The store's, which mostly comes first, dropped the body and reported only pinned ones as lost. The partner then learned of it at its next audit, up to 5 minutes later.

**Fix.** The store reports both kinds, whoever has read them. Custody's own special case is gone.

**Cost.** None.

**Test.** `TestADamagedDisplacedVersionIsRepaired` in the stories. Three of its four cases failed before.
