# 1356. TAK does not notice a phone that leaves Wi-Fi range

**Found** by a model testing the clients from outside.

**Showed** in two ways. Other crews saw the phone as fresh, and driving along with its van, for 16 minutes. And 64 such connections held up an emergency for 929 s.

**Cause.** That of [bug 1246](1246-vanished-watchers.md), which had been fixed only in the API.

**Fix.** Both now ask package `silence`. A phone that has been unheard for 30 s counts as departed. Its connection stays, so that what it has sent meanwhile arrives if it returns. It is ended only when another client needs its place.

**Cost.** Such an ending loses what that phone had not yet delivered, as any broken connection does.

**Test.** `TestVanishedPhonesGiveWayToAnEmergency` and `TestAVanishedPhoneIsNotShownWithItsDevice`.
