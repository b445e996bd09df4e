# 2321. A device still had two retired pins after the calm

**Fixed. Found** by `lab search --retire --first 66 --seeds 1` at 68afbae6, as `order-not-obeyed`. It was the one failure of seeds 1 to 100.

One base lacked the two bodies for a minute, which is [bug 2270](2270-base-is-repaired-late.md). The device asked just before they came, and then paused for a minute.
That pause is left. It costs only room, and keeps a crew from asking all day while a base is down.
