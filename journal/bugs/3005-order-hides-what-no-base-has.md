# 3005: an order hid what no base had

**Fixed,** within the bounds below. **Found** by a model testing retirement from outside, with `order_hides_what_no_base_has`.

**Showed** at a site with no link. A courier had brought 2 of an owner's 12 notes. The order hid all 12, and the next export left out the other 10.

**Cause.** A limit covers all of an owner's versions below a number, and a draft can spare only the names that its base knows.

**Fix.** A limit on a prefix goes no higher than the base has had word of the owner, whose news comes the same way. Each version beyond that gets a limit on its own name. That needs no new field, so 68afbae6 obeys it.

| Also weighed | Trouble |
| --- | --- |
| Retire nothing of an owner that was never heard of | A site with only couriers could never retire anything |
| Exports carry the names that they lack | The exporter may not know them all either |
| The site keeps what does not add up to the order's total | Devices would differ on what is news, and the total does not say which |
| A list of hashed names in the order | Exact, but 68afbae6 could not read it |

**A wrong guess** was to go by the owner's last matching sum. That does not cross links, so every order was a list of names. A test that should have failed without another fix showed it. Plain word crosses only every few minutes, hence the 10 minutes of grace.

**Cost.** About 9 bytes and the name for each such version, in every later order until a wider limit takes it in. In `BenchmarkTwoWeeksWithOrders`, whose 5,000 owners are never heard of, every other order has 190 KB in place of 130.

**Left.** An order has room for 60 KB of such names, and 500 of one owner. Beyond that the limit is on the prefix, as before. A limit on a name also covers an older item whose name begins with it. Both stay hidden only until a base is in reach, and their backups stay pinned.

**Test.** `TestAnOrderLeavesAloneWhatNoCourierHasBrought`.
