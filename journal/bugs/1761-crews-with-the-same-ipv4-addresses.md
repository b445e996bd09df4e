# 1761. Crews with the same IPv4 addresses never join

**Open.** A wrong answer on a misconfigured network, **found** by [an outside check](../outside-check-of-mesh.md).

Two crews of three both had 10.9.0.1 to 10.9.0.3, as two hotspots or DHCP servers might give them. Then they were put on one bridge. Each device also had its own link-local IPv6 address, so the manual's condition was met.
The crews had not joined when the run ended, 83 s later, and 48 reads gave an outdated version after the minute. Status did warn on all six, but blamed the routing and advised `--interface`.

With only one address in common, the chooser's, they joined, and the last outdated answer came after 17 s.

**Likely cause.** `Address.Toward` takes IPv4 whenever both ends have it, and never tries the other family.

**Next.** Knock on each family by turns, and keep for each contact the one that was answered. Preferring IPv6 is no fix, since a link-local address does not cross a router.
