# The fleet: what the command post knows of each device

**Problem.** With three devices dead, 16 away and one at 4% battery, the command post's status had 134 lines and no risk. Word of devices already spread, but had only a place and a charge, and nothing judged it.

## What travels

A device's **vitals** are a further field of its beacon, of a link's words, and of all word of it: release, their own age, room for backups, and then signs, queued writes and versions that rest on it alone, unless all three are 0.
A sound device's take 3 or 4 bytes, and 4 more for the field. They have their own age, because an earlier release drops them and any stray frame freshens the word. Vitals that lag their word by 2 minutes count as unknown.
"Behind in news" was a sign at first. Every start showed it, and a link then kept it on the base's screen for 5 minutes.

## Dead, or walked off?

The runs are `small` (128 devices) with four devices killed, as seen from two others each minute.

| Design | Living devices called dead | Killed ones found |
| --- | --- | --- |
| The post judges: a device that is silent *with most of its group* has walked off. Vitals carry the group's label and size | 7 to about 30 at a time, from the second minute on (seed 7) | among those |
| A neighbour says so, if the device stopped within 15 s of a beacon from a link with a nearness of 0.8 | up to 7 at a time, three of them for 5 minutes | all |
| **The same, for a member of its group within a third of the radio's reach** | none (seeds 7 and 8, 9 minutes each) | all 8: after 1 to 2 minutes, or once their crew was back in reach (4 to 5) |

**Wrong at first:** that word crosses an island in well under a minute. A crowded beacon has one word, so that of a living device was often 4 minutes old, and the last words of a crew that left lay minutes apart. No rule about ages can work with that.
The second design's false witnesses stood 44 to 106 m away, and were few for each device. Fading and hidden senders end such links at once.

For the same reason, word of a trouble has one place of its own in a beacon: three times when it begins or ends, and every 2 minutes for half an hour, for crews that come back. It takes no place from the word that custody needs.
A witness must have heard others throughout, so a device in a cellar accuses nobody. The price is that the last device of a pair is only `away`.

`away` means that word is three times as old as it usually gets, and at least 1 and at most 5 minutes. In a busy island some devices that are present show so, up to a third at a time in these runs when crews were split. That errs on the side of unknown.

## Links

Word crosses a link only every 5 minutes, so the far site says at once when a device is missed, quiet or back, or its alarms change. When a link goes down, all that were heard of through it become `unheard` within about a minute, also two links away.
None of this goes on another site's air, so a post needs a link of its own to see other sites.

## Never heard of

No device has the register, and the incident's folder has the signing key, so it stays off the node. `cairn fleet --incident` sends only the names, which the device keeps in its notes. Without a list, or with one that lacks a device that is heard of, the view says so.
A list in the identity file would have been out of date at the next enrolment.

## The price

| Figure | Result |
| --- | --- |
| Bytes of presence messages in 9 minutes of `small`, seed 7 | 946,144 without, 1,263,193 with. That is 1.27 s of 1,371 s sent, or **0.09% of the air** |
| The same with the second design | 1,349,026 |
| Memory | 64 bytes more for each device that is heard of: 320 KB at 5,000, and 1.6 GB in a simulation of that many that all hear of each other |
| `cairn fleet` with 5,000 devices, whose word came as made-up frames | 173 to 200 ms. The API's answer takes 70 to 78 ms, and has 92 KB packed |
| The screen with those, in Chromium, from a reload | 325 to 356 ms. It draws 50 rows at a time |

[A later check](two-weeks-checked.md) has `harbor`. The simulated figures are from before `away` got its limit of 5 minutes, which changes nothing on the air.

## Among real processes

`cairn lab up` played 120 devices in eight crews, 100 m apart, with no load. One crew walked off from second 30. At 70 s one device was killed and one told 4%, and at 80 s a deafened one queued a write.

| At | The first device's list began with | Of the 15 that left, `away` |
| --- | --- | --- |
| 90 s | the low battery | 1 |
| 120 s | the low battery, the waiting write | 2 |
| 150 s | the dead device, the low battery, the waiting write | 3 |
| 300 s | the same | 10 |

None of that crew was called dead. But five of it were still `well` at 300 s, since their word had always come slowly. Word that a crew has left, from those who saw it go, would be quicker, and is not built.
With every second of 32 devices on the build before this one, those 16 were `unknown`.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### The whole fleet

- Word of a well device can take several minutes to cross a large island or a link. The first four states, and a write that has waited for 10 s, go ahead of it.

### The tables

Up to three tables follow the lines.

| Table | Lists |
| --- | --- |
| `LINK TO` | its own links over IP |
| `NEIGHBOUR` | the devices that it hears. `QUALITY` is the chance that a frame gets across, `UP` the share of time that they were in contact, and `LASTS 5 MIN` the chance that they stay so. `LAST PLACE` outlasts a lost fix |
| `OTHER DEVICE` | when and where the rest were last heard of. Devices at another site are heard of only at the ends of links |

A device whose name has not arrived, as one that has written nothing, is shown by its ID: `#766ae678`.
