# One command for the figures

## Problem

docs/figures.md had grown by hand. At 5e93438e it named ten commits, and marked its rows with three kinds of dagger. A round earlier it gave `waypoint` as 29% where the build missed 58. A row that nobody plays again hides a regression.

## Options

| Option | Verdict |
| --- | --- |
| A shell script | It would need its own estimate of memory and its own reading of reports, and both exist in Go |
| `cairn lab figures` | The rows of speed come from tests, so it needs the source and Go. A device has neither |
| `lab compare`'s player, in one process | It gives every run the same threads, though they differ 300 times in cost. One panic or full heap would end them all |
| A program beside the lab that starts the very commands that a reader would type (chosen) | `internal/lab/figures` |

## Choices within it

- **Threads follow cost.** Runs side by side do not poll, so a thread that waits for a tick's slowest device leaves its core idle. Each run therefore gets twice its share of the cores in threads, and the kernel shares them out. This was reasoned, and not timed against other factors.
- **Numbers are read from the tests' own logs.** A second set of stories for the figures would drift from those that CI holds to a limit. A pattern that matches nothing is an error, and a quick test checks that each named test exists.
- **A failed run keeps its result**, and shows it in bold. Otherwise a second call would hide it.
- **Results of another commit are kept too**, since a change of the docs should not cost hours. The first table then names each commit's runs.
- **Limits and rivals are constants.** The model and the test bed that gave them are not in this repository. The model draws the same district from a seed as the generator does, and was played on the page's seeds.

What the command does not play moved to [earlier figures](earlier-figures.md).

## Cost

On a busy machine the ten failures took 37 core-minutes, and plain DCG 10. By their pace over their first 600 to 800 s, `large` takes about 160 and `storms` 100. Some took twice our first guess. The other costs in the list are estimates, and a whole `shift` alone is over a quarter of the sum.
