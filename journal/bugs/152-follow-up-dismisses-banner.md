# 152. An urgent follow-up dismisses its own banner

**Found** by a model testing the page in Chromium.

**Showed** while its original was open. The headline had no Urgent tag either.

**Cause.** The banner went by the floor, and the page reads short follow-ups unasked.

**Fix.** The banner goes by what the person has opened. The headline has the tag.

**Cost.** After the upgrade, each urgent item's banner shows once more.

**Test.** `TestAnUrgentFollowUpKeepsItsBannerUntilItIsOpened`, in Chromium. It failed before the fix.
