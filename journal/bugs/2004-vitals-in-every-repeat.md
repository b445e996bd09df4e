# 2004. A device's vitals rode in every repeat of its word

**Fixed.** **Found** by `TestADeviceRestartsEveryFewSecondsAndFloodsNobody` on seed 4, whose frames filled 1.01% of the channel against a limit of 1.

**Cause.** Word of a device is repeated for a neighbour that has restarted. Such a repeat leaves out the place, but had the new [vitals](../fleet.md) in it.

**Fix.** A mere repeat has vitals only while they tell of trouble, or of its end. Seeds 1 to 6 went from 0.91–1.01% to 0.87–0.96%.
