# 1218. After a restart a phone was offered its confirmed packages again, in random order

**Found** by a model testing the clients from outside, on real processes.

**Showed** when a phone with ten confirmed editions of one plan connected just after its device's start.

**Cause.** Clients were served while the items were still being loaded, and offers sort before their receipts. Each offer also had its own goroutine.

**Fix.** A client is served once the items have been gone through. An offer waits up to 30 s for a receipt that is known but not here. Offers whose packages are here go in the order of their times.

**Test.** `TestAfterAStartOnlyUnconfirmedPackagesAreOfferedAndInTheirOrder` in `internal/tak`.
