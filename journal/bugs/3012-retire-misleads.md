# 3012: `retire` said that it spares hazards, and a base that was too small showed no risk

**Fixed. Found** by a model that used the commands by hand.

**Cause.** Only the board's records are spared, and the README's `hazards/gate3` is a plain note. Only a base's mate counted what it lacked.

**Fix.** The command says "on the board (record/...)". A base shows a risk while it lacks what was left to it, or holds more than its budget.

**Test.** `TestABaseThatIsTooSmallForWhatRestsSaysSo`.
