# 153. Small faults of the HTTP server, the watch and names

**Found** by a model testing real processes from outside, and by reading.

**Showed** as a 431 that was not JSON, headers of 20 KB that passed, no HTTP/2 over TLS, a Go watch that ended on a 429, and a name with a Kelvin sign that "K" did not find.

**Cause.** The limit on headers was left to `net/http`. The TLS listener offered no protocols. A name in ASCII was taken to have one spelling, but three of its characters have doubles.

**Fix.** The API measures headers itself, TLS offers h2, a watch that reconnects outlasts a 429, and names with those three characters are looked up. **Still open:** `net/http` itself answers malformed HTTP, and headers over about 36 KB, in plain text. It has no hook for that, and the docs now say so.

**Cost.** None known.

**Test.** `TestLongHeadersAreRefusedInJSON` and `TestHTTP2IsOfferedOverTLS` in `internal/api`; `TestEachSpellingIsFoundUnlessOnlyAnotherMeetsTheFloor` and the test of bug 150 in `client`. They failed before the fix. `TestMalformedHTTPIsRefusedInJSON` is expected to fail.
