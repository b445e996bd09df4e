# 870. The last copies of a merge wait on idle air

**Fixed.** `TestOutdatedCopiesAreUpdatedAsFastAsTheAirAllowsAfterAMerge` failed on seed 6 after a change to the news. It had failed on 3 of 20 seeds before that change, and on 2 after.

**Cause.** Counts of frames showed the air idle for 8 s, with up to four of 40 maps still lacking. On spare air a want is repeated after pauses that double.
But once another item had come, a want was taken to have only waited behind that, and got the usual 17 s, though nothing was being sent any more. Why the sender no longer had those wants was not traced.

**Fix.** On spare air such a want is told again three periods after the last item came. The test is unchanged, and passes on all 20 seeds, with 40 maps in 48 to 57 s.
