# 3065. After a start, an emergency waited for all markers to load

**Fixed.** **Found** by a model testing at scale, with `many_markers_hold_up_emergency`. With 24,000 markers it waited 29 s, and an idle server then went through them all every 3 s.

**Cause.** An edit has to know what it edits, so every event waited for the whole picture. Looking for clients' cards and for missing bodies walked it.

**Fix.** Until all is loaded, an event loads its own subject. So does each chat message and emergency that is due to a client. The picture keeps the sets of subjects that have cards or lack bodies.

The script's emergency now leaves 1.7 s after a start with 12,000 markers.

**Cost.** A listing for each event during the load. A word that a program has stored under an unusual name may not be known by then, and stays as a dispute.

**Test.** `TestEmergenciesAndChatPassBeforeAllItemsHaveBeenGoneThrough`.
