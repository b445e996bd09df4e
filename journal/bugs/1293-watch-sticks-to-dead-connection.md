# 1293. Over TLS, a watch stayed blind once its laptop had a new address

**Fixed.** **Found** by a model testing the clients from outside. `cairn watch` said "still trying" for 600 s, though new commands worked at once.

**Cause.** Giving up on a silent device ended only the request. HTTP/2 keeps its connection then, so every retry took the same dead one. A long-lived client's reads did too.

**Fix.** A request that ends by silence closes its connection (`client/silence.go`). The tester's watch is back after 31 s.

**The first form caused a new bug,** which a model testing it from outside found. On a slow link, `put`'s own look at its progress waited behind its body, fell silent, and closed the connection under it.
A request now leaves its connection to any other whose body has moved. `TestAWriteGoesOnWhileASlowLinkCarriesIt` fails without that.

**Not chosen.** HTTP/2's pings need a transport of our own, and would not cover a program that gives its own.

**Cost.** Other requests that wait on that connection end too, as unanswered.

**Test.** `TestAConnectionThatHasFallenSilentIsNotUsedAgain` failed before.
