# 218. In a still island of 59 devices the inquiry fails again and again

**Found** by a model testing repeats on real processes.

**Showed** as an undated edit that waited 120 s and 8 inquiries after its owner's disk was lost. In the simulator, 12 inquiries in a row broke off.

**Cause.** One device that its parent had not heard for 10 s broke the whole inquiry. Beside busy hidden senders, some link of the tree nearly always loses that much.

**Fix.** A device counts as lost only once there has been no word of it either, and any neighbour may tell its parent that it has ended. On 30 seeds the first inquiry then ended, within 47 s.

**Cost.** On busy air an inquiry takes 10 to 45 s, and one in a trial ran into its limit of a minute. The script that showed it was not run again: where the list has a known gap, such a write is now refused whatever the island says.

**Test.** `TestAnInquiryEndsInALargeIslandOnBusyAir` in `internal/lab/stories`. Before the fix it failed on the fourth of four seeds.
