# 3322. In a jam, answers could put off a device's challenges for good

**Fixed.** **Found** by a model reading the code for other cases of [bug 3081](3081-answers-silence-a-device.md), and shown only on the scheduler alone.

**Cause.** A device's proofs that it is live counted against its share for challenges, with no limit to the debt. While a crowd kept challenging it, it challenged nobody, and so ignored the notices and claims of new neighbours.

**Fix.** Answers add to no debt. Their askers have been charged for them already.

**Also read, and found bounded:** the hush and news's turn, the shares of states, reminders and relays, the rest after a review, the pauses between comparisons, and the gathering of a start.
Wants can overdraw their share, but a read that starves has an allowance of its own.

**Cost.** In a jam, a device that is asked much now also uses its own share, which is 1% of the channel for it and its neighbours together.

**Test.** `TestNoAnswersKeepADeviceFromItsChallengesInAJam` had no turn in four minutes before.
