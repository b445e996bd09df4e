# The driver

All figures are from a shared 32-core AMD EPYC virtual machine with a load average of 10 to 65, so
timings are rough. Figures that are compared were taken side by side.

## Wake-ups, not work, set the CPU

A device may use 1.5% of a core, and the lab runs up to 1,008 of them on one machine. So the driver
has no loop and no ticker: the radio, a request or the core's timer takes one lock and runs one step.
The timer fires 6 ms after the next 20 ms tick, so that a batch usually comes first and resets it.

With an empty stand-in for the core, and a batch of three frames every 20 ms, a process still used half
its budget. It was switched in three times a batch. Every ordinary system call wakes Go's monitor thread,
which then polls until the process is idle again. The socket never blocks, so its reads and writes and
the boot clock are now raw system calls.

| 20 processes, 6 s | CPU each | Switches a second |
| --- | --- | --- |
| Ordinary system calls | 0.77% | 164 |
| Raw ones | 0.32% | 61 |

With the real core in `lab run small`, a device used 0.90% and was switched in 179 times a second. The
monitor thread is still 19% of that, woken by HTTP and file calls. The real interface uses ordinary calls.

## One thread, and a floor under the heap

The first guess was `GOGC=40`, to save memory. But every read allocates its body (54 KB on average), and
the live heap is a few megabytes, so the collector ran every few dozen reads.

| Setting, with the profiler on | CPU a read | Private memory under load |
| --- | --- | --- |
| `GOGC=40` | 142 µs | 14.6 MB |
| `GOGC=100` | 108 µs | 16.3 MB |
| `GOGC=200` | 99 µs | 23.8 MB |

No one percentage suits both a heap of 4 MB and one of 15 MB, and a memory limit would make a device with a
large catalog collect without end. So the percentage is set after each collection: the heap may always reach
17 MB, and beyond that grows by 30%. That gave 82 µs a read, without the profiler, and 22 MB.

A second thread raised local reads from 12,100 to 16,000 a second, but cost 111 µs a read, and 0.47% of a
core against 0.41% for the same batches. One thread meets the target of 10,000, so it stays at one.

## Stale frames

A paused process finds old frames in its socket, and would take their ages and their senders' presence for
current. Lab batches carry the machine's boot clock and real frames the kernel's arrival time; anything older than
1 s is dropped. The boot clock is also the core's running time, as Go's monotonic clock stops in suspend.
Pauses are tested with SIGSTOP. A real suspend has not been tried.

## IPv6 multicast, not IPv4 broadcast

This was reasoned, not measured. An interface without an IPv4 address sends broadcasts with another interface's
source address, which a receiver's reverse-path filter drops. Every IPv6 interface has a link-local address and
is in `ff02::1` without joining. The price is a second or two without sending after the link comes up, while the
kernel checks its address, and that IPv6 must be on.

## The outbox

A queued write goes to disk before its first try, so one path serves both "saved at once" and "saved next
week", and every try has the same idempotency key. Two orderings needed care. A direct write would be
overwritten by an older queued one of the same item, so it gets 409; "not saved" would be a false promise for the
repeat of an unconfirmed write. And a refusal is recorded on disk, or a restart could make a refused deletion
succeed against an item written since.
