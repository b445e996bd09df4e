# 1901. Texts take up to twice as long to save, and large ones four times the CPU to read

**Open; no answer is wrong.** **Found** by [an outside check](../outside-check-of-camp-and-texts.md).

**Showed** on two real nodes with a link between them, at c42fad8b against 8756eff2, in turns. Times are medians of 9, or of 3 for 16 MiB. The load was about 80 on 32 cores, so trust the CPU times more.

| Body | `PUT`, s | Its CPU, s | `GET`, s | Its CPU, s |
| --- | --- | --- | --- | --- |
| GeoJSON, 250 KB | 0.029 to 0.050 | 0.012 to 0.026 | 0.003 to 0.004 | |
| prose, 195 KB | 0.067 to 0.127 | 0.030 to 0.079 | 0.004 to 0.005 | |
| GeoJSON, 16 MiB | 3.5 to 6.7 | 1.8 to 2.8 | 0.13 to 0.33 | 0.06 to 0.18 |
| a GPS track, 16 MiB | 2.5 to 5.3 | 0.65 to 1.8 | 0.08 to 0.57 | 0.07 to 0.28 |

**Cause.** Mostly the price of [the text form](../text-form.md), which the radio repays. `startPlacing` also packed a small body in full only to learn its size. It now goes by zstd, which was not timed again.
