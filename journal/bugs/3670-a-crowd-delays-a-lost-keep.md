# 3670. In a crowd, a keep whose first list was lost waited 17 s

**Fixed in crowds.** **Found** by CI: `TestSteadyReadingInACrowdLeavesAKeepItsAir` had 4 photos of 5 after 24 s on seed 6.

**Cause.** It is an old weakness on a new draw. A trace showed that neither holder heard the keeper's first list, and that the keeper then said nothing for 17 s on spare air.
`due` repeats such a want after a pause that starts short and grows, but only if no neighbour has arrived since it was told. Otherwise it waits until the want nearly lapses.
That was meant to end a long pause, and it also lengthened a short one. In the crowd the keeper counted arrivals though nobody moved.

**Fix** (`exchange/list.go`). With over 72 listeners, a keep's want that has a known holder takes the shorter of the two pauses.

| Seconds until all five photos have come, seeds 1 to 20 | Median | The three slowest |
| --- | --- | --- |
| a91369f5 | 9.1 | 14.1, 16.2, 19.4 |
| 6e2d222c | 9.0 | 12.6, 17.2, 24.6 |
| With the fix | 9.0 | 10.9, 11.8, 12.6 |

**A wrong guess** was that the fixes of bugs 161, 3275, 3600 or 3601 had taken the keep's air. No copy was held back while it waited.

**Cost.** Such a want is told a few times more, within the allowance.

**A first try** also took in starving reads and a device's own lost items, which are worth more than a keep. That added repeats in `TestAJamEndsWithItsLoad`, which keeps nothing, so they are left out.

**Left.** Among fewer listeners, or for a want of less worth, a lost list that is followed by an arrival still costs up to 17 s. The same rule would suit those, but it changes the air of most scenarios, and has not been priced.

**Test.** `TestAKeepThatACrowdHasNotHeardIsSoonToldAgain` loses the first list on purpose, and fails without the fix.
