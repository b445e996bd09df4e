# 2175: standing down had no end

**Found** by an outside check. A crew that came back and then fell silent was shown as `stood-down`.

**Fix.** An order ends it for each device that its base hears of, if the order before is an hour old. `TestACrewThatIsBackAtWorkIsNoLongerStoodDown` has it.

**Left.** Until that next order, such a device's silence still looks harmless.
