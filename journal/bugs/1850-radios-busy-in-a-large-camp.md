# 1850. Radios are not quiet in a large camp

**Fixed,** though the run of 258 has not been repeated. **Found** with 258 real devices that were plugged in at once, each with 5 MB to keep. Each radio sent 47 kbit/s over the 50 s of the fill, against an aim of 20.
With 120 devices of 50 MB it was 7 at first, and 34 in a later run. Nothing was lost or late.

**Cause.** The wrong guess was that devices ask for other crews' work before the base has it. But with 120 devices the radios were quiet for 30 s, which is the life of an ask.
In a crowd, asks lapse while they wait their turn. If no body was under way at that very moment, all that had lapsed counted as passed over, and went to the radio. Counters showed 754 such marks, and none on an ask that stood.

**Fix.** A lapse says nothing. Only a base that is heard, and has sent nothing for a second, lacks an item. So what it lacks comes by radio once the link has nothing else to bring; what a read waits for is still sought both ways.

**Test.** `TestAsksThatLapseInALongQueueDoNotSetTheRadiosGoing` fails without it.
With it, 120 real devices of 50 MB sent 2.4 kbit/s each, and were stocked in 189 s as before.
