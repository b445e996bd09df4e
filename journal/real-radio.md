# A real radio tells the node less

The lab's radio reports every departure, has a known rate and never breaks. The UDP driver assumed the same of Linux.
Figures are from a shared 32-core AMD EPYC virtual machine. No real adapter was at hand.

## When a frame has left

The driver counted a frame as gone once its airtime had passed. Behind a rate limit, frames waited 1.4 s in the kernel after 2 ms
were reported, so the node could not see a busy channel.

| Option | Verdict |
| --- | --- |
| A small send buffer, as before | It still holds several frames, and dozens of small ones |
| Transmit timestamps | Not tried: each driver must stamp frames itself, and one that does not would never report |
| Two frames in the kernel, counted from the socket's queue | Not tried: the queue is in bytes of buffer, which do not say how many frames remain |
| **One frame in the kernel, until the socket's queue is empty** | Asks nothing of the driver, and needs no polling, as each release wakes the poller |

The worry was the gap between frames. Behind `tbf` at 500 kbit/s, the report came 0.16 ms after the frame's arrival at the median and
7.5 ms at worst, never before it, and the link stayed full (`TestAFrameHasLeftWhenTheKernelHasSentIt`). But `tbf` saves up tokens during
a gap, and real air does not: there those 0.16 ms would cost 2.5% of a lone sender's rate at 2 Mbit/s.

The configured rate remains a ceiling, since virtual Ethernet, and adapters that copy a frame to their own memory, release it at once.
With such an adapter the node sees a busy channel only when that memory is full.

## Slow or busy

Bytes over time would call a busy channel slow, and every device would then size its windows and shares for a rate that is not there.
Asking the driver gives the unicast rate, or the setting that it ignores. So the driver times large frames that were sent back to back:

- A frame during which another was heard is left out. Subtracting the heard frames instead would overrate a link that works both ways at once.
- Rivals that are sensed but not heard still let a frame straight through now and then. So the third fastest of 32 can raise the rate, and it
  is lowered only when two thirds of them are within a fifth of that one.
- A frame after one that was released at once is left out, as it may only have filled a buffer.

| Channel, with 2 Mbit/s configured | Measured |
| --- | --- |
| six nodes behind one `tbf` of 500 kbit/s | 512 kbit/s on each |
| the same at 1 Mbit/s | 1.05 Mbit/s on each |
| the same at 2 Mbit/s, with 80% of that offered as writes | 2 Mbit/s on each |
| modelled contention at 2 Mbit/s, with 1 to 20 rivals that never rest, heard or not | never lowered in 20,000 frames |
| the same at 1 Mbit/s, with 5 rivals of which 98% are heard | right after 300 frames |

The excess is 802.11's preamble and backoff, which the gauge allows for and `tbf` lacks. A slow channel that unheard rivals never leave
alone keeps the rate that it had. A device that sends only small frames measures nothing.

Knowing the rate saved no more writes under the transport of e72f011, which took most of its settings from the rate at the start. With six
nodes writing 100 KB every 6 s on 1 Mbit/s, 79 of 87 were saved in 5 s, against 81 without it.

## Why a device is cut off

Status used to list three guesses after a failed send, and most faults make no send fail. Now the driver reads the interface's flags,
addresses and counters every second and at every change. Polling alone blamed a tentative address for a second too long. Three causes needed more:

- **A queue that drops** reports success, unless the socket asks for errors.
- **A firewall on the way in** cannot be read without privilege. Undelivered packets are counted, but other machines' router and
  multicast chatter counts too. So frames carry the rare mark ECT(1), which the kernel counts before any filter.
- **Large frames lost between two sound interfaces** show on neither. Gaps in frame counters do not say what size was lost. So each packet's
  hop limit, unused on one link, carries its sender's count of large frames. It costs no air, and as it is not signed it only informs status.

## Staying in the network

A loop around `iw` was chosen over a profile for NetworkManager or wpa_supplicant, as it needs neither and can set the broadcast rate. It asks
only for the interface's type and network name, which the kernel knows whatever the driver, since a wrong "no" would drop the link every 2 s.

A mock of `iw` would have passed the first version. On Debian's kernel with `mac80211_hwsim`, under QEMU, it joined and carried nothing, twice:
NetworkManager had left the interface unable to make an address, and wpa_supplicant had left it dormant. Status named the first, and
called the second a lost carrier. Both are now undone at each join, and named. A note is saved within 6 s of link-down, suspend, flight mode or a
late adapter (`TestAHandheldRejoinsByItself`).

Not tried: any real driver or firmware, and sleep of the processor. The emulator did not wake from that, so the test suspends only programs and drivers.

Stopping the service on exit code 2 had a trap: a missing interface has that code too, and a late adapter relied on the endless restarts.
The adapter's arrival now starts the service.
