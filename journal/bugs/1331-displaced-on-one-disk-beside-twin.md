# 1331. A displaced version stays on one disk after damage beside a twin

**Open; no fix was tried.** **Found** by a model running `lab search --order`, on seed 52202551.

**Showed** when an owner found its displaced body damaged while a twin of it ran. 130 s later the other holder still took the owner for its partner.

**Cause.** Not found. The twin may have answered the audit that the owner had asked for.

**Test.** `TestADisplacedVersionThatIsDamagedBesideATwinIsRepaired` is marked.
