# 1355. Editing a record on the page changes long numbers in its other fields

**Found** by a model testing the clients from outside, in Chromium.

**Showed** as a wristband's 16141183638984196173 that was saved as 16141183638984196000, after a change of the sector.

**Cause.** The record went through `JSON.parse` and `JSON.stringify`. The table of its fields showed the rounded number too, and by the code so did a feature's card on the map.

**Fix.** All three keep a number's digits (`exactjson.js`). `JSON.rawJSON` would do that, but phones' browsers from before 2025 lack it.

**Cost.** A layer is parsed twice.

**Test.** `TestARecordsLongNumbersAreShownAndKeptAsWritten` and `TestAFeaturesLongNumberIsShownOnItsCardAsWritten`.
