# 3005: an order hid what no base had

**Fixed in part.** **Found** by a model testing retirement from outside, with `order_hides_what_no_base_has`.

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

**Left.** An order has room for 60 KB of such names, and 500 of one owner. Beyond that the limit is on the prefix, as before. A limit on a name also covers an older item whose name begins with it. Both stay hidden only until a base is in reach, and their backups stay pinned. But at a site that only couriers serve, exports leave them out meanwhile.

| Tried for what is left | Result |
| --- | --- |
| Never fall back on the prefix: retire the names that fit, and leave the rest | Built. It ends the first case. But in `BenchmarkTwoWeeksWithOrders` the second order then retired 2,014 versions of 71,439, and later ones would have no room at all. The same would befall any owner of which a base has had no word, so it is not in |
| Do that only for owners whose items came by import | On paper. The other base gets them as ordinary news, and may be the one that drafts. And a site that only couriers serve could retire 500 items of each owner, once |
| Have the owner find what the bases lack from the order's total, as for [bug 3243](3243-later-writes-fall-under-an-order.md) | On paper. A total of 32 bits can pick out one or two items among hundreds, and no larger set |
| A limit that means one name only, or a list of hashed names | On paper. Exact, but 68afbae6 would take it for a prefix, and the two releases' catalogs would then differ for good |

The last is the fix, once no device of 68afbae6 has to obey the same order.

**Tests.** `TestAnOrderLeavesAloneWhatNoCourierHasBrought`. Both cases of `TestAnOrderLeavesAloneTheOneNoteThatNoCourierHasBrought` are marked.
