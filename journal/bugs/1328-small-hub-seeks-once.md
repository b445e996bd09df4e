# 1328. Behind a small hub, a read waited 45 s on idle links

**Fixed.** **Found** by a model testing links from outside. Of seven maps that were read at once through a hub with 500 KB, one or two were told `no-holder`.

**Cause.** The hub fetched more than it had room for, evicted a body before its turn on the slower link, and sought each only once.

**Fix.** While its read waits, such a body is sought again, one at a time, when that link has no other awaited one to send (`uplink/serve.go`).

**Failed first.** Seeking it again at once. The hub then took 5.6 and 9.2 MB to send on 1.3.

**Cost.** It takes 1.6 to 1.8 MB, where it took 1.3 to 1.45.

**Left.** The tester also saw large bodies enter that hub about three times over. That was not traced.

**Test.** `TestAHubSeeksAgainWhatItDroppedBeforeSendingItOn` failed before.
