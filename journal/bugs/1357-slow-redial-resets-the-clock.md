# 1357. A link that was slow to work again served an old version past the minute

**Fixed.** **Found** by the checker in a story, under [a fix that was undone](1317-link-crawls-after-path-slows.md). A site doubted 8 s late.

**Cause.** A far end's clock was kept for 15 s after its connection ended. The next connection opened within 4 s, but its hellos waited behind what the last had left on the path. When it worked, the clock had been forgotten, and began anew.

**Fix.** While news was lacking, each sign of life on a connection that does not work yet keeps that clock running, for up to a minute (`news/far_end.go`).

**Cost.** A link that breaks while it is behind, and then stays too slow to work, can cause doubt for up to 75 s more.

**Test.** `TestALinkThatIsSlowToWorkAgainKeepsItsClock` failed before, and passes on 20 seeds.
