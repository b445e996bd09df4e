# 153. Small faults of the HTTP server, the watch and names

**Found** by a model testing real processes from outside, and by reading.

**Showed** as a 431 that was not JSON, headers of 20 KB that passed, no HTTP/2 over TLS, a Go watch that ended on a 429, and a name with a Kelvin sign that "K" did not find.

**Cause.** The limit on headers was left to `net/http`. The TLS listener offered no protocols. A name in ASCII was taken to have one spelling, but three of its characters have doubles.

**Fix.** The API measures headers itself, TLS offers h2, a watch that reconnects outlasts a 429, and names with those three characters are looked up. `net/http` itself answers malformed HTTP in plain text, and has no hook for that. So the connection replaces what is written while no handler has a request.

**Cost.** None known.

**Test.** `TestLongHeadersAreRefusedInJSON` and `TestHTTP2IsOfferedOverTLS` in `internal/api`; `TestEachSpellingIsFoundUnlessOnlyAnotherMeetsTheFloor` and the test of bug 150 in `client`. `TestMalformedHTTPIsRefusedInJSON` covers the last. They all failed before the fix.
