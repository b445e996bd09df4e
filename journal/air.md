# Sharing the air

Figures are miss in percent from single `lab sim` runs, on seeds 1 and 2. Unless a row says otherwise they are `harbor`
cut to 24 crews and 1,400 s, where two runs of nearly the same code differ by about 0.2. The code changed between
batches, so compare only within a row.

## The problem

A sender waits for everyone within 250 m but hears only those within 150 m, and the radio gives every waiting sender an
equal turn. Left alone, a map that one person might read takes as much air as a note that a whole crew needs.

## The design

Each piece carries a grade, the reads saved per kilobyte on a logarithmic scale. A device stays silent while it hears a
worthier sender. The pieces are erasure-coded, so every listener can use any of them, and asks only for how many it lacks.

## What we tried

| Question | Options | Kept |
| --- | --- | --- |
| How long to stay silent | full `harbor`, 1,200 s: 120 ms plus 30 ms an octave, 25.4; 300 plus 100, 26.4. Later, full `harbor`: 80 ms with 60 of jitter, 20.3; 60 with 20, 20.0. Later still: 40 ms, 18.1; 20 ms, 18.1 | 60 ms. Below that, writes saved in time fell towards 99% |
| Learning of senders that cannot be heard, from neighbours' reports | full `harbor`, 1,000 s: never yield to them, 29.0; yield if 2 octaves worthier, 29.0; 1 octave, 29.4; any, 30.1 | yield if 3.5 octaves worthier. Without it, 98.2% of writes were saved in time instead of 99.4% |
| Spare pieces beyond the expected loss | full `harbor`, 1,200 s: 1.5 deviations, 25.4; 0.5, 25.2. `waypoint`: none, 38.9; 2, 39.8 | none |
| Finishing an overheard transfer | never, 19.7; if at most 30% is missing, 19.0; up to 60%, with five times the memory, 19.4 | 30% |
| Five times the memory for partial transfers | 19.0 against 19.0 | no |
| Asking for transfers under the price | only at the price, 19.3; an octave under, 18.8; two octaves and twice as many at once, 19.6 | an octave |

Doubling the channel's rate took full `harbor` from 23.0 to 18.9 at 1,400 s. So a tenth more air is worth about half a
point, which is what most single changes brought.

## What failed

- **Two holders deferred to each other for ever.** Each sent one piece, heard the other, and waited the same 600 ms. Eight
  readers of one map all missed on an idle channel. District runs hid it. The lower ID now goes on.
- **Writes never yielded, even to each other.** A dozen at once in one place pushed each other out of every receiver's
  memory for partial transfers, and nothing finished for minutes. The outside check found it. Writes now go shortest
  first, and what is only overheard never displaces what was asked for.

## Wrong guess

A model said that ordering the air perfectly across senders was worth 4 points, so we built the reports of distant senders
expecting about that. They gave nothing. Stricter order always cost more in idle air than it gained: in the run above,
yielding at any margin cut the air used by 11%. Eight tenths of the pieces sent at a rally were within three octaves of
each other, and a grade is only an estimate, so there was little to put in order.
