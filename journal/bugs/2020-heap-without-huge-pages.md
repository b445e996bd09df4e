# 2020. Some simulations get no huge pages, and take a fifth longer

**Fixed.** **Found** in a profile of `harbor`, where `PrepareHeap` spent 14 s clearing a block that it was meant never to touch. Of six simulations that were then running, two had under half of their memory on huge pages.

**Cause.** Go clears the whole of a large block if any of it has been in use, which depends on what the process has just freed. The block then had small pages before it was marked.

**Fix.** The heap is grown by blocks of 16 MB, so only the first few can be cleared.

**Cost of the bug.** With huge pages refused to one of two like runs, it took 183 s against 149 (`harbor --crews 16 --seed 9402 --seconds 120`, one run each). Earlier comparisons of CPU time may be off by that much.

**Test.** None. Which pages a process gets depends on the kernel and on what it has freed before. Compare `AnonHugePages` with `Rss` in `/proc/PID/smaps_rollup`.
