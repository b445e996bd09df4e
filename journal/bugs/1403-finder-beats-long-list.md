# 1403. A finder beat a long list of revoked devices, and short connections never carried one

**Fixed** while the list's sender stays in touch. **Found** by a model testing the fixes from outside. The fix of [1389](1389-long-list-stalls-link.md) caused both.

**Showed** on real nodes, with a list that takes 50 s at 9,600 bit/s. A wiped base was getting it from a van, and meanwhile backed up the write of a revoked device that dialled later. And with a reset every 35 s, neither the list nor any news crossed.

**Cause.** What a hello said of the list, and the parts that had come, belonged to that one connection.

**Fix.** Both are now kept for each far end (`uplink/long_list.go`). A new connection says how much has come, and the sender goes on from there. While a list that a hello has named is on its way, no link begins to work to a device that has a shorter one. Such a device may still hand over its own list.
A second tester found that a list which is imported while the link is up was named by no hello, so the finder got in. Its sender now sums it up ahead of the parts.

**Cost.** A sound device without the list that dials meanwhile is hung up on too, until the list is whole or its sender has been silent for 35 s. Links that already work go on. A hello's count is not signed, so an altered program with an unrevoked identity could hold up new links. Links have one new message, and each part has about 7 more bytes. The radio is unchanged.

**Left.** If the sender stays away for those 35 s, the base trusts callers again, as it does one that dials first ([1320](1320-wiped-device-hears-finder-first.md)). Until the list is whole, the base hears the same from a finder as from a sound device that lacks it, and the sender may never return. We tried waiting without limit. That kept the finder out, but a sound latecomer's link did not work either, so the base would be cut off from every site that lacks the list. Any limited wait has the same hole. The parts that have come cannot decide it, since only the whole list is signed. `TestAWipedBaseAdmitsNoFinderThoughTheListsSenderStaysAway` is marked. A restart of the receiver, or a further revocation, begins the list anew.

**Tests.** `TestAWipedBaseAdmitsNoFinderWhileALongListIsOnItsWay`, `TestABaseAdmitsNoFinderWhileAListComesOverALinkThatWasUp` and `TestALongListCrossesConnectionsThatAreTooShortForIt` failed before. `TestASoundLatecomerWaitsOnlyWhileALongListIsOnItsWay` bounds the wait.

A wiped base now has [its own copy of the list](1320-wiped-device-hears-finder-first.md), so what is left needs a base that has never had the whole list, or has lost that copy too.
