# 1317. A link crawled once its path had become slower

**Fixed.** **Found** by `lab search --chain`, on 3 of its first 3,000 seeds. A body of 35 to 80 KB did not cross an idle link in 20 s.

**Cause.** Other traffic had added under a second to the round trip. The link took that for a queue of its own, and shrank its window towards 600 bytes before it would believe otherwise.

**Fix.** A packet that left with no more than that under way has made no queue, so its round trip is the path's (`uplink/pipe.go`).

**Cost.** A link yields less to other traffic that was there first.

**Left.** A path that slows in the middle of a transfer still shrinks the window.

**Test.** `TestALinkKeepsItsPaceWhenItsPathHasBecomeSlower` failed before.
