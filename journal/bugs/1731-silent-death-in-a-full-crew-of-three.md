# 1731. In a full crew of three, a device that dies for good leaves versions on one disk for half an hour

**Fixed.** It was within the promises. **Found** by [the outside check of holders](../outside-check-of-holders.md).

**Showed.** Three devices with budgets of 3 MB saved photos until they were refused, and one was switched off for good. After 95 s, 21 of 54 photos had one pin, and 17 under the release before. The room that the refusals had kept was free. A crew of five had two pins of each by then.

**Cause.** A silent device counts as missing only if two others stayed, and a survivor did not count itself. So its versions got only spare thirds, and a budget that is half full takes none.

**Fix.** The survivor counts itself. We had feared that this would copy everything whenever one of three walks away. It does not: only a device that falls silent within 80 m, on a good link, is ever missing. One of three that steps behind a wall does cost that air, as in any larger crew.

**What no device can know.** One that dies after it was seen to leave is a split to the others, and is repaired after the promised 30 minutes.

**Tests.** `TestAFullCrewOfThreeRepairsWhatASilentDeviceKept` had 12 of 40 photos on one disk without it. Five stories had one device of three vanish at hand, to stand for one that is away. It now steps aside first, and their checks are as they were: `TestAPauseIsNoSilenceOfPartners`, `TestABackupHandsOverForAnOwnerThatIsAway`, `TestAnyHolderTopsUpAVersionWhoseOwnerIsAway` and both `TestTimeFor200KB...`.
