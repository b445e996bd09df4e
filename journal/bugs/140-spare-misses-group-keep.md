# 140. The spare of a group keep's author never takes it up

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** In a crew of two, the replacement kept nothing.

**Cause.** A plan's author was taken to know its own plans.

**Fix.** e7c6241 had already replaced that: plans belong to a named crew, and any member tells them to one that lacks them. The script names no crew, so it gives no result now. With a crew named, it holds.

**Test.** `TestASpareTakesUpThePlanThatItsLostDeviceGave` in `internal/plan`, which passed without a further change.
