# 560. After a lost disk, the repeat of a refused write goes above later edits

**Found** by the stories of `internal/order`, before the release of [the new order](../order.md). d3c70b5 answered `superseded`.

**Showed** with an undated creation that was refused. The item was then written, and its owner wiped. The repeat brought a deleted item back, or ended on top of the edits. A resent first try did the same.

**Cause.** Only the lost disk had its ticket. Commits no longer named writes that were never saved.

**Fix.** A commit names the last 8 unsaved writes that are proven earlier than its own, in a field that older builds skip. Their repeats get `superseded`, unless they name the tip.
If one has been saved among strangers, the edit is signed again above it, and it stays as a displaced version.

| Option | Why not |
| --- | --- |
| Name them among the 15 passed writes, as d3c70b5 did | Those let bodies be erased and link the witnesses, and each extra name moves the links ([bug 461](461-deletion-breaks-chain-of-witnesses.md)). The same key could not be sent again with the new `If-Match` either |
| Let no undated creation pass a deletion after a loss | It refuses true creations |

**Cost.** 6 to 34 bytes in each later commit of an item that has had such a write.

**Limit.** A ninth pushes the oldest out, which then counts as a try that never arrived.

**Test.** `TestARefusedWriteWithNoBaseStaysBelowWhatOvertookIt` in `internal/custody`.
