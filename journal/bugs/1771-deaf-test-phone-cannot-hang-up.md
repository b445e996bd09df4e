# 1771. A test's deaf phone could not hang up

**Fixed in the test.** **Found** when `TestAWordThatWasSentInVainIsNotTakenForSeen` failed on a loaded machine.

**Showed** as a session that did not end after the phone had closed its side.

**Cause.** The phone's socket drops all that reaches it, acknowledgements too, and the phone had sent a marker. After the first retransmission timeout, about 200 ms, its window is one segment, which that marker fills. The FIN then never leaves. A second's sleep before the hang-up provokes it: `ss` shows FIN-WAIT-1, `cwnd:1` and a send queue that stays.

**Test.** `hangUpDeaf` gives the session its EOF at the server's socket. The assertions are the same.
