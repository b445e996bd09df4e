# 3323. In its first seconds, a level device refused its own items

**Fixed.** **Found** by two scripts of `cmd/cairn`, which began to fail with [the exact rule for doubt](1321-doubt-spares-on-an-images-word.md#the-exact-rule).

**Showed** as `catching-up` for a read with no wait, of a write that the device had just saved from its outbox.

**Cause.** For 4.4 s a start waits for neighbours that may be drowned, except for what doubt would spare. So the new rule took all earlier runs' versions out of that exception too.

**Fix.** That wait again goes by the word of any run. It guards nothing that is promised after the minute, which doubt does.

**Cost.** None against 68afbae6.

**Test.** `TestAnOwnerThatIsLevelServesAnEarlierRunsItemAtOnce`.
