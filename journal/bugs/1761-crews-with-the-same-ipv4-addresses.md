# 1761. Crews with the same IPv4 addresses never join

**Fixed.** A wrong answer on a misconfigured network, **found** by [an outside check](../outside-check-of-mesh.md).

Two crews of three both had 10.9.0.1 to 10.9.0.3, as two hotspots or DHCP servers might give them. Then they were put on one bridge. Each device also had its own link-local IPv6 address, so the manual's condition was met.
The crews had not joined when the run ended, 83 s later, and 48 reads gave an outdated version after the minute. Status did warn on all six, but blamed the routing and advised `--interface`.

With only one address in common, the chooser's, they joined, and the last outdated answer came after 17 s.

**Cause.** `Address.Toward` took IPv4 whenever both ends had it, and nothing ever tried the other family. Crews in different IPv4 networks on one bridge had the same trouble.

**Fix.** Once a question has been unanswered for a second, the next goes on both families. An answer goes back on the family of its question, which a flag at the end of the message names, and frames follow the last fresh answer. A neighbour that has never answered gets its frames on both, since one with another key cannot answer.

| Not taken | Why |
| --- | --- |
| Prefer IPv6 | A link-local address does not cross a router |
| A device that meets its own IPv4 address gives it up | It then loses the devices that only IPv4 reaches, and different networks are not noticed at all |
| Change family after each unanswered probe | On a routed network one lost probe would cost the next as well, and the neighbour would be given up |

Where the crews have IPv4 alone, IP cannot join them, so they are two islands.

**Tests.** `TestCrewsWithTheSameIPv4AddressesAreJoined` in virtual time, and `TestCrewsThatHadTheSameIPv4AddressesConverge` on real processes. Both fail without the fix.
