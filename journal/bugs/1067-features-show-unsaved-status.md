# 1067. `/v1/features` served a status that was only in the outbox

A model testing the map from outside found it. The features judged records with the outbox, as the board does, and dropped the mark.

They now leave the outbox out, as the manual says, and an item that it will change has `cairn_waiting`. `TestTheBoardHasTheOutboxAndTheFeaturesOnlyTellOfIt` shows it. It cost nothing.
