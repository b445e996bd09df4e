# Scenarios: streamed, checked first, hashed by content

Times are single runs on a shared 32-core machine.

## Operations are a stream

harbor has 5.4 million operations and shift 22 million. At 48 bytes each they would take 260 MB and
1 GB, for every one of several runs side by side. So a scenario holds a function that yields them: a
folder's file is parsed again on each pass, and a built-in scenario replays its generator from a saved
random state. A built-in harbor loads in 0.17 s, and a pass that also hashes takes 1.1 s.

The price of a stream is that a bad row could stop a run in its 29th minute. Loading a folder therefore
makes one extra pass, which brings harbor's load to 1.1 s. Rows without quotes are cut in place, and only
quoted rows go through `encoding/csv`. Using it for all rows was not measured.

## One hash for one content

The hash is taken over the files as the lab would write them, not over the bytes on disk. That makes
"the same run" testable: a folder saved by a German spreadsheet must have the clean folder's hash.
It also required built-in scenarios to round positions exactly as printing does. The first six built-in
scenarios matched the files of the project's earlier, separate generator byte for byte on seed 1, and a test pins their hashes.

## Ambiguous input is refused

The readers were tried on 285 mechanically altered copies of nine files: other separators, encodings,
number formats and damaged cells. That found one silent misread. `#DIV/0!` in the first column was
skipped as a comment, which dropped an operation. It also showed two needless refusals: `5.3E+01`, which
has lost no digits, and a `remarks` key in a complete `scenario.json`.

`12.000` in a file with semicolons is 12 or 12,000 depending on the country. Guessing from other cells
was not tried: a wrong guess would change a run without a sign.

## Traces

- The format is told from the content, because ns-2 scripts and the ONE's files have no fixed suffix.
- Two traces that exist both as BonnMotion and as its ns-2 export give the same positions to the printed
  millimetre, once the export's 10 m border is taken off. The border is left in, since nothing in an
  ns-2 file says who wrote it.
- An ns-2 script states no duration. Ending at the last order cuts those exports short (900 s for a trace of
  901.8 s). Ending at the last arrival stretches a `setdest` file whose last order is at 840 s to 1,569 s.
  The last arrival loses no movement, so it was chosen, and the other figure is printed.
- No real DisasterArea or 3D file, and no path file of the ONE, was at hand. Those readers follow the
  formats' descriptions and are tested on small written examples only.
- Describing a 100 MB trace takes 1.0 to 1.2 s in four formats and 2.9 s in GPX.

## The three failures

- **storms.** With crews of 15 m radius 135 m apart, no good link joins two crews (40 islands), while
  links at full range join them all. At first they stood 145 m apart with 20 MB caches and the usual fade, and `dcg` missed only 0.4 more.
  Now caches hold 10 MB and the fade is 0.25. On seed 1, cut to 900 s, `cairn` misses 31.3 (31.8 with no fade) and refetches 1.25%, and `dcg` 32.5 and 4.6%.
  On 12 crews, each with more air, it is 22.7 and 3.3% against 25.0 and 10.7%.
  What hurts `dcg` is replanning full caches, not the flapping: 120 m apart with 8 MB it refetched 21% with a fade of 0.25 and 22% with none.
- **leavers.** The crew first drove west. A test of the geometry showed it still within a fade's reach of
  the next row of crews 5 s after scoring began, which made the scenario easier than intended. It now
  drives diagonally away.
- **forks.** harbor's three divisions hold 240, 160 and 240 devices, and their nearest devices can be just a
  fade's reach apart. forks has its own layout, with even islands that no frame can cross for at least 300 s.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Built-in scenarios

**harbor** has 40 crews of 16 devices, 20,000 items, and 3,000 reads and 2.3 writes a second. Crews gather, work a block and gather again
every 6 to 7 minutes, and 75% of their reads are about that block or one beside it. It lasts 30 minutes, and the second half is scored.

**region** has 200 crews at five sites of uneven size, each of which moves as harbor does. It has 200,000 items, 85% of them under 4 KB, and 3,200 reads and 30 writes a second, with three times the reads and edits in its middle tenth.
Its devices have home sites. A twentieth of the reads are of another site's items. Every eighth crew's vehicle dials a base with no radio, at 512 kbit/s and 650 ms, and is cut off for 20 s to 3 minutes about every 10 minutes.
For the middle third every eighth crew is switched off, and a courier leaves each site for the next. `--crews` scales all of it.

The others each vary one thing, and `cairn lab scenario` describes them. `laptop`, `small` and `large` have 3, 8 and 63 crews. In `rota` and `calls` crews never rally: they relieve one another at worksites, or a few gather for a call.

### Failures

These are small harbors in which devices fail together. Figures has the results.

| Scenario | What happens | Read in its report |
| --- | --- | --- |
| `relief`, `batteries` | A shift's batteries die over five minutes beside 64 empty devices: unwarned, or told ten minutes ahead | `survival.gone` |
| `crew-lost` | A crew is lost for good | `survival.settled_gone` |
| `owner-dead` | One device of each crew dies, two minutes before the end | `survival.one_holder` |
| `blackout`, `night` | All lose power for 30 s; in `night` their clocks move on by 8 hours | `miss` |
| `jam` | Half of all frames are lost | `saved_within_5s` |
| `aftershock` | Everybody saves three photos in 30 s, beside urgent notes | `urgent` |
| `dies-sending` | Every 10 s a device dies as its crew asks for its new photo | `miss`, against a folder of it without `faults.csv` |
| `long-incident` | Photos pile up until backups have filled the budgets | `saved_within_5s` |
