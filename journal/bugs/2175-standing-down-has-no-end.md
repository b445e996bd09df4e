# 2175: standing down had no end

**Found** by an outside check. A crew that came back and then fell silent was shown as `stood-down`.

**Fix.** An order ends it for each device that its base hears of, if the order before is an hour old. `TestACrewThatIsBackAtWorkIsNoLongerStoodDown` has it.

And standing down never explains a device that falls silent among others. `TestStandingDownDoesNotExplainASuddenSilence` has that. The cost is a needless flag for one whose power is cut as it packs up.

**Left.** Until that next order, such a device shows as `stood-down`, and not as `away`, when it goes out of reach.
