# 1790. The map could lack a marker that was edited during the request

**Fixed.** **Found** by a model that traced an unsteady test of [1701](1701-lost-disk-hides-tak-word.md).

**Showed** as one answer of `/v1/features` or `/v1/layers` without a TAK event, and with `cairn_missing` at 0.

**Cause.** The request listed the items, and then judged each by a second listing. A word that came in another item between the two overruled the listed one, and was not listed itself.

**Fix.** A subject's items are taken from the listing that they are judged by, and are judged once for all of them.

**Test.** `TestAMarkerThatIsEditedDuringARequestIsOnTheMap` in `api`.
