# 3202. A restarted device that nobody heard served an old version for good

**Fixed.** **Found** by a model testing the core from outside, on real processes.

**Showed** as "all clear" from a device with a broken transmitter, 98 s after "gas leak" had come into its island. The neighbours that it heard were in doubt, and refused the item.

**Cause.** Claims counted only from a neighbour that had proved itself to be no recording. That takes a frame each way.

**Fix.** They also count from one that says that it does not hear this device. Its gap already makes claims without proof, so a recording can stop nothing that it could not before.
And such a teller counts as met since it was first heard. It used to count as just met, so a device with other news took up to 20 s too long.

**Tried.** Waiting until the link is known to work one way failed on 5 seeds of 20, since a filter now and then lists a device by chance. Keeping the doubt to the hearer would leave out a mate behind it, and was not built.

**Cost.** None on the air.

**Test.** `TestADeviceThatStartsUnheardSharesItsIslandsDoubt`. Without the second part of the fix, its second case fails on 1 seed of 20.
