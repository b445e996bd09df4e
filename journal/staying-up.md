# What may stop a device for good, and what may not

## Status 2

The units stay stopped after status 2, so that a wrong flag does not fill the journal. Go ends a panic or a lack of memory with 2 as well.

| Option | Verdict |
| --- | --- |
| Restart after every status | loses the stop that the manual promises |
| Another status for wrong usage | scripts rely on 2 |
| `recover` in `main` | misses other goroutines and fatal errors |
| **End a crash with `SIGABRT`** | chosen. The program sets it, for any service manager, and the unit too, for a failure before `main`. The unit forbids core dumps, which would hold the keys |

A small MTU also gave 2, though `cairn-radio@` may set it a moment later. Ordering the units would not help, since the script sets it in a loop. The node now starts, and its status names the MTU.

## Radio settings

A rate of 3 Mbit/s passed the script's pattern, Linux refused it, and each retry took the link down. The default rate at 5 GHz does the same. Rates and channels are now checked
before the link is touched. What only the adapter or the country forbids shows as error 22 or 95. That may also come at boot, before the country is known, and a device that stays off the
air is the worse mistake. So the script stops only at the third such refusal, and never once it has joined.

A driver may ignore the BSSID. Joining again every 2 s would cut off a device that at least hears some others, so the wait grows from 4 s to 256 s: six joins in ten minutes.

## Revoking a name twice

`revoke ada bo` revoked ada's working spare. Passing over a name that is revoked already would be as bad the other way: whoever has lost the spare would believe it shut out.
A question does not work in a script. So the bare name is refused while a replacement is valid, and `ada/2` means the same key for ever.

## Naming an old build

After a revocation an old build's frames no longer opened, so it was a stranger. Keeping every earlier key is not needed: a device with another list offers it in the lobby,
whose key never changes, and one with no list has the first key.

## A busy radio that was not there

After its link was cut, a device in a group answered `channel-busy` for 15 s, until the link's entry expired. Expiring links sooner would change routing and groups for the sake of a sentence.
The reason now asks whether the air was free and every holder silent. A read that waits says `no-holder` at once, and one that does not after a beacon's interval, 3 s.

## Row numbers in a trace

Traccar's `id` numbers the rows, and its `deviceId` was unknown to the reader. Known headings now come first. An `id` or `name` with under two points a device is refused, unless all report at the same times,
as in a layout that stands still. Any column that gives more devices than points of each gets a warning. The formats were read from the exporters' source code; no file from a running server or radio was tried.
