# 3246: 68afbae6 could not read an order

**Fixed. Found** by a model testing upgrades from outside. One such handheld never took the order, and it and both bases then refused reads.

**Cause.** Unreleased work had appended two fields to every order. 68afbae6 refuses trailing bytes, and both called themselves release 8.

**Fix.** The additions are words in the list of spared items, with version 0, which that release takes for items that do not exist. The appended form was never released, and is gone.

**Cost.** 9 bytes, and 9 for each device that is stood down.

**Tests.** `TestAnOrderHasOnlyTheFieldsThatRelease8Reads`. `TestAnOrderOfRelease8Opens` replaces a test that cut the appended fields off.
