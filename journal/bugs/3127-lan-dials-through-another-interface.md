# 3127. `--lan` dialled by the routing table

**Fixed.** **Found** by a model testing networks from outside, on real processes.

**Showed** on a device with a second interface in the same subnet. It heard the base, and never linked. Nobody could link to a base that had one.

**Fix** (`tunnel/tcp.go`). A call to a base is bound to the LAN's interface. A base opens a second listener on the same port, bound to that interface, and opens it anew for each new interface of that name.

**Rejected**, on paper. Only root may bind a socket to another interface, so one listener cannot follow an adapter. Replacing the one listener would also end `--link-listen` on other networks.

**Cost.** One more socket on a base. Another program of the same user could now share its port, but a second node still finds it taken.

**Tests.** `TestABaseIsDialledOnTheLANsInterface` and `TestABaseAnswersOnTheLANsInterface`.
