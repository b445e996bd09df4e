# 3067. Each reconnection stored a new receipt for every old message

**Fixed.** **Found** by a model testing TAK from outside, with `reconnects_multiply_receipts`.

**Cause.** A client is sent all its chat at each connection, and ATAK confirms each direct message again, with a new time and place.

**Fix.** The server leaves out a receipt that differs only in those from one that it has stored, or has read in any device's log. It remembers the last 16,384 at the least.

Leaving out the messages that have a receipt was rejected, since a phone that has been wiped needs them.

**Cost.** Under a megabyte of memory.

**Test.** `TestAReceiptIsStoredOnceWhereverAndWheneverItIsRepeated`.
