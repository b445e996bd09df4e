# 2175: standing down had no end

**Fixed. Found** by an outside check. A crew that came back and then fell silent, or went out of reach, was shown as `stood-down`.

**Fix.** Standing down explains only a silence that began before it. The order has, for each device, the number of the last order that stood it down.
A device that has such an order says that number in its vitals. So its last word shows by itself which came first, to a post that has restarted or is at another site too. Word without vitals explains nothing.
The one exception is a device that is switched off, with no trouble, within an hour of the order and in the same run. It says nothing, and shows as `stood-down`.

Standing down never explains a device that falls silent among others. And a later order ends it for each device that its base has heard of since, if the order before is an hour old. That is for a new post, which has no word at all.

| Also weighed | Trouble |
| --- | --- |
| The post compares the word with the time at which it got the order | A post that gets the order late takes a crew that was at work until then for gone |
| A time in the order | Clocks may be wrong by years |
| An hour's grace for driving off | A crew that gets the order on its return, and goes out again within that hour, is the very case |

**Cost.** A crew that drives home with its devices on, after the order, shows as `away` until the office stands it down again. The fleet says so. Vitals take 8 bytes more of memory.

**Left.** A device that works only where the order has never come says nothing of it. Word of it can still reach a post by a courier who arrives after it has left.

**Tests.** `TestStandingDownExplainsOnlyASilenceThatBeganBeforeIt`, `TestACrewThatIsBackAtWorkIsNoLongerStoodDown` and `TestStandingDownDoesNotExplainASuddenSilence`.
