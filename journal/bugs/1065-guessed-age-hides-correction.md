# 1065. A guessed age let an old "evacuated" hide its correction

A model testing the board from outside found it. `Judge` took only a lower bound for unsure.

A correction now names what it corrects ([1060](1060-cancellation-hides-unseen-find.md)). Among follow-ups that name nothing, a guessed age puts no word above a step back, and neither does another device's age within 4 s of a correction's. Steps onward whose ages are all guessed keep their order, or a night with all devices off would reopen every victim. `TestWordsThatNameNothingGoByTheAgesThatCanBeTrusted` shows it.

A margin of 2 s + 1% of each age was considered. It grows, so settled records would fall into dispute hours later, though two ages on one device run together.

**Cost.** An old follow-up that went onward after a correction shows as a dispute while either age is a guess.
