# 1063. After a courier's import, evacuated victims were found and disputed

A model testing the board from outside found it. An import makes each age a lower bound, and a lower bound ordered nothing.

Follow-ups now name what they replace ([1060](1060-cancellation-hides-unseen-find.md)), so they need no ages. For those that name nothing, two lower bounds are ordered if their difference is, within 4 s, that of the clocks in their version numbers, as it is within one export. One device's own steps onward are ordered by their bounds as well. `TestWordsThatNameNothingGoByTheAgesThatCanBeTrusted` shows both, and that two couriers' words stay in dispute.

Carrying each export's offset with its ages would be exact, but adds bytes to all news, and was not built. So two devices' old follow-ups can still show a needless dispute if one waited in an outbox, or its clock was wrong.
