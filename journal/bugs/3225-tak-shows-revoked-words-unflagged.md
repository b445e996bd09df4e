# 3225. TAK clients got a revoked device's words with no flag

**Fixed.** **Found** by a model testing TAK from outside. A phone on a lost device had changed "GAS LEAK" to "all clear".

**Cause.** The server never read that flag, and a revocation changes no version, so no watch tells of it.

**Fix.** The server looks at the list of revocations every 3 s, and lists the items again when that changes (`apps/tak/lost.go`). Such a marker or message is marked. Clients are told of the device, which covers its packages and the chat that they have, and of each sound word that it has replaced or deleted.

What stands is as before, so phones and the map agree.

**Cost.** One listing for each revocation.

**Test.** `TestALostDevicesWordsAreFlaggedAndWhatTheyReplacedIsTold`.
