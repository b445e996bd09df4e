# 1066. The board and the map ignored some of what waits in the outbox

Models testing the board and the page from outside found three cases.

- A queued deletion of "cleared" left the saved follow-up standing. A write in the outbox now replaces the saved one of its name, and the record says that something waits.
- A new record, a status and an edit all waited, and the edit undid the status, since a waiting record looked like one that follows a deletion. The outbox's own order now tells.
- A layer that was edited or deleted kept its old colours. It is now not drawn, and its ground is cross-hatched with the reason.

`TestTheBoardHasTheOutboxAndTheFeaturesOnlyTellOfIt`, and in Chromium `TestWhatWaitsInTheOutboxChangesTheBoardAndTheMap`, show them. The waiting layer itself is not drawn until it is saved.
