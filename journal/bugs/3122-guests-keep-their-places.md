# 3122. On a mesh, two guests kept their places for ever

**Fixed, but for a hub with over about ten devices that reach only it.** **Found** by a model testing networks from outside, on real processes.

**Showed** as a device that was left out for good, and served old versions: after its address had changed, beside two firewalled devices, or behind an access point that isolates its clients from each other.

**Cause.** A device had two places for neighbours from other islands. Each was renewed for ever, at the address with which it had been taken.

**Fix** (`overlay/neighbours.go`). There are two places for each island, and for eight islands unless the network is jammed. Beyond that a guest gives way once it has had 8.5 s. A guest is followed to its new address.

**What failed.** Turns for all devices with another key in two shared places broke the join of two islands on a network with seeds, where every device asks and both ends must have a place at once. Turns alone did not serve a hub of 30: many were never invited, also once guests had left the table of rivals. That was not traced.

**Cost.** A device may send each frame to up to 16 guests, and not 2. The test of bounded tables expects that number.

**Tests.** Those of `guests_test.go`. The hub of 30 is marked.
