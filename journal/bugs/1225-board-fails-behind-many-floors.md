# 1225. The board gave nothing once about 300 records were below the user's floors

A model testing the clients from outside found it. Each such floor went into the request's address, until that was too long for the device.

The Go client and the page now send 8 KB of floors, and themselves count the other such records as unread. `TestABoardThatIsFarBelowTheFloorsStillHasTheRest` shows it, and in Chromium `TestABoardThatIsFarBehindIsStillShown`.

**Cost.** The device does not wait for later versions of those. The page offers no CSV meanwhile, since that link could not carry the floors.
