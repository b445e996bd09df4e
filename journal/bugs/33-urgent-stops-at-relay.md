# 33. Urgent items stop at a relay that has no room

**Found** by a model that checked the release from outside.

**Showed** in a group whose ends do not hear each other.

**Cause.** A member passed on no want for its group, since it would fetch the item itself. One that cannot store the item never does.

**Fix.** It passes on the want of every urgent item, and hands the body on from memory. See [stopped reads](../stopped-reads.md#a-full-relay).

**Cost.** None was measured.

**Test.** `TestAHazardPassesRelaysThatCannotStoreIt`. `urgent_stops_at_full_relay` failed at 41fce4a, and holds now.
