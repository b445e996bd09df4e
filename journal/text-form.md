# A text's numbers are stored as numbers

## The problem

Air is what limits miss, and maps and records are most of its bytes. zstd packed an open corpus of 922 real files 9.7 times. What it left of a map was nearly all coordinates, whose digits look random to a coder of text though each lies next to the last.

## What was built

One scan, which parses no format, takes three things out of a text: the digits after a decimal point, if there are four or more; times; and UUIDs. Brotli packs the rest.
Each of those tokens is the last one after the same text, or an earlier one, or new. A new fraction is its difference from the last with the same whole part, and a new time its difference from the last time. An arithmetic coder takes those choices and the length of each difference, and the other bits are stored as they are.
The model is written once, and runs in either direction. `Pack` unpacks what it has made and compares it, and otherwise keeps zstd.

| Bytes, against zstd's | Files | Bodies | With 300 bytes of commit each |
| --- | --- | --- | --- |
| The corpus: maps | 129 | 0.50 | 0.51 |
| records | 238 | 0.69 | 0.70 |
| notes | 59 | 0.99 | 0.99 |
| small items | 496 | 0.91 | 0.95 |
| **All** | 922 | **0.65** | **0.68** |
| Files that the design never saw: GeoJSON | 60 | 0.67 | 0.72 |
| JSON | 60 | 0.82 | 0.82 |
| XML | 67 | 0.85 | 0.87 |
| plain text | 60 | 0.94 | 0.94 |
| CSV with no fractions or times | 60 | 0.96 | 0.96 |

The second set was drawn from the data files of installed packages, each cut at 256 KiB. It is not rescue data. **Text without coordinates, times or UUIDs misses the target of 0.8**, and so do binary files, which gain nothing.

## Options

| Option | Verdict |
| --- | --- |
| Brotli's quality 5, 6, 7, 9, 10 | 0.650, 0.646, 0.642, 0.639 and 0.617 of zstd, if the shorter form is always taken. 10 takes nine times as long as 6, on the core's one thread, and every receiver of a delta packs again. 6 was taken |
| Always the shorter form | Gains 0.004 more, but prose then takes over 2 ms for 200 KB to save 4%. The form must save a sixteenth |
| A dictionary, or a mixer of contexts | Not built. The first makes a body depend on something else, and the second takes 35 times as long to read |
| Brotli for binary bodies | Not built. It would gain about 8%, at the same price in time |

## Beside the release before

That release cannot unpack the form, so a device sends zstd for a minute after each beacon or link packet that does not state release 7 or later. The receiver packs it again.
Beacons stated the release only now and then. With that, any stranger at a rally would have been unknown for most of a minute, and forms would have changed in the middle of transfers. So every beacon now states it, for a few bytes.

We first packed again only where the news said that the body packs smaller. A story showed that backups and overhearers get the body before its news, and so kept the larger form for good.
Data folders are now of format 5, so that an earlier release refuses one and does not take its bodies for damaged.

The lab's own bodies have zero bytes, so they are no texts, and `--packs` means what it did. No figure of miss includes this gain.
