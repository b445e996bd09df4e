# 1061. A position that was rubbed out or refused moved the victim

A model testing the page from outside typed part of a position, rubbed it out and saved. The victim moved 74 km.

Each prefix that parsed became the form's chosen spot, and stayed so when the text went on or was emptied.

The text is now a field of the draft, and is the place only for as long as it stands there. The earlier choice is never touched, so it is back once the text is gone. Save reads the text as it is then, and refuses one that is no position. `TestAPositionThatIsRubbedOutOrRefusedMovesNothing` shows it in Chromium. It cost nothing.
