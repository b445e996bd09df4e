# 1390. A guess puts a settled version back on top

**Fixed.** **Found** by `lab search --chain`, as `latest-not-on-top` on seed 54303731.

**Showed.** A conflict had been settled. A clock then jumped six hours while its device was off, and the owner lost its disk once more. It signed the displaced version again, above all later edits.

**Cause.** An owner judges each fork anew. Where nothing proved the order, ages from wall clocks could decide, though the notices said that it had been settled.

**Fix.** Only proof puts a settled version on top.

**Cost.** None.

**Test.** `TestNoGuessBringsASettledVersionBack` in `internal/custody`.
