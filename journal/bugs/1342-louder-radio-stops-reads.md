# 1342. A crew that hears a louder radio refuses current notes

**Open, and not yet tried.** **Found** by a model testing the fix of [bug 1322](1322-holder-hears-only-others.md) from outside. b5f928ba does not have it.

**Shows** when a crew hears a van that hears only its own mate, and has three other items more. From about 55 s on, all who hear it refuse the items of absent owners as `catching-up`. No radio is broken.

**Cause.** The crew cannot ask which items the van has more of, so it doubts them all. We kept that fix, since the old answers that it ends are worse.

**To try.** Have a holder's states carry its tally and latest changes unasked, now and then. That would also mend the rest of bug 1322.

**Test.** `TestALouderRadioWithOtherNewsStopsNoCurrentRead` is marked.
