# 311. In `storms` at full size, two devices starve on one item

**Found** by the checker, in `cairn lab sim storms` at 96e4486.

**Showed** as `channel-busy` for about 15 minutes, for an item of 132 KB that both read every few seconds, with a holder one good hop away. The rest of their crew had it after about 150 s.

**Cause.** Not traced. The two had missed their crew's transfer, and a want of two readers may never beat the price of that busy air.

**Fix.** **Open**, and no fix was tried: one run takes 25 minutes.

**Test.** `TestTheHardCasesAtFullSize` in the stories, with `-large`. It plays what that command does, and has not itself been run.
