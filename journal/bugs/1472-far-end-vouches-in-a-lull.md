# 1472. A far end vouches for a start in a lull of its neighbours

**Fixed.** **Found** by `lab search --chain`, as `level-too-soon` on seeds 54605434 and 54608715, the only failures of 10,000.

**Showed** as a link's end that was level about 3 s after a neighbour's answer had shown news, without that news.

**Cause.** After 2 s without a state a start hears nobody, and a far end then vouches for it, whatever gaps are open.

**Fix.** It does so only 4.4 s after the last answer, while a device that has answered has news. That can add 2.4 s to such a start.

**Test.** `TestAFarEndDoesNotVouchInALullOfANeighbourThatHasShownNews` failed before.
