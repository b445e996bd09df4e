# 1069. While the device was paused, the map showed clean ground over victims

A model testing the page from outside found it. The map kept no note of which ground it had been told of. The warning came only when a request timed out, after 15 s, and scrolled away, and the ages stood still.

Ground beyond the last answers is now cross-hatched. The warning comes once a request has waited 4 s, and stays at the top. Ages in an answer go on with the browser's clock (`ageing.js`). `TestGroundThatASilentDeviceHasNotToldOfIsNotShownAsEmpty` shows it in Chromium.

**Cost.** New ground is hatched for a moment after each long drag.
