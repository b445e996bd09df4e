# 1871. What the base lacks held up all stocking

**Fixed.** **Found** in a rig in which one crew stayed away from camp: after 45 s the others had 1 MB each.

**Cause.** A link has 128 places for wants of one class, and a want stands for 30 s. Wants for the absent crew's items took all places, and took them again when they lapsed.

**Fix.** Once the link has brought nothing for a second, a stocking want is taken back and rests for 30 s. `TestWhatTheBaseLacksHoldsUpNoStocking` has 500 such items.

**The base's own pass** stalled in the same way, for 30 s for every 128 items whose holders were all away, so the work of crews that were at camp reached it late. Taking its asks back would not do: slow links need theirs to stand, and a guest may have to fetch the item by radio. Nor could it ask hundreds of guests for thousands of items every few seconds.
So a pass that is held up puts first, every 10 s, the items whose owner is at a far end. Those wait once, for at most 40 s. `TestWhatIsAwayHoldsUpNoGuestsWork` has 1,000 absent items, and failed before. What a guest holds for an absent owner still comes at the old pace.
