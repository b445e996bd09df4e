# 3124. Devices that IP joins never met

**Fixed.** **Found** by a model testing networks from outside, on real processes.

**Causes.** A device without seeds never tried the addresses at which it had met others, since on a bridged mesh each such try floods. So a seed that came back with a new address stayed alone. And a device announced only the first address of each family, which others may not reach though they reach a later one. That could even be one that had failed its duplicate check.

**Fix.** After its address has changed, a device tries the addresses that it knows, one at a time, until it hears an announcement (`overlay/search.go`).
An announcement, and what passes between guests, names up to six further addresses. The hearer takes one that lies in a network of its own in place of a first one that does not (`discovery/networks.go`). On a mesh such crews stay two islands, which guests join. At camp a base is dialled there. An address that another host has is left out.

**Rejected**, on paper. Putting all addresses into every contact would overfill a seating. Changing a device's one address to suit whom it hears would flap between two crews. A packet's source address is not sealed.

**Cost.** 18 bytes in those messages on an interface with a global and a link-local IPv6 address, and none with one address of each family. Both ends need this release. A further address that is reached only through a router is not tried.

**Tests.** `TestASeedWithANewAddressFindsTheOthers`, `TestCrewsAreJoinedByAnyAddressThatTheyShare` and `TestABaseIsDialledAtAnAddressInTheCallersNetwork`.
