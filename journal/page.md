# The responder's page and the clients

Timings are medians of three runs for commands and single runs for the page. They were taken against `lab up` with 32 devices, on a 32-core machine under heavy other load, so they are rough.

## Four outcomes that must not be mistaken

A responder alone in a cellar must be able to record a victim, and must not believe that anyone else knows. Offering "queue it?" after "not saved" would cost a second tap at the worst moment, so every write from the page goes through the outbox.

The item's view shows state, not the result of a request: a write in the outbox is yellow, and a version that can be read is by definition on two devices. The banner is thus right after a reload, and turns green by itself.

Screenshots at 360 px showed two faults that the tests had passed. The list's green "On this device" read like a write's "On this device only"; it is now a blue "Held here". And the warning about the catalog pushed "Not saved" under the navigation bar; the outcome now sticks to the bottom of the screen.

## Follow-ups: `NAME/@OWNER/LABEL`

| Option, judged on paper | Against |
| --- | --- |
| A field in the body that names the original | Finding follow-ups needs every body, and the air carries only a few percent of reads. |
| `re/OWNER/NAME/ID` | Keeping a block would not keep its follow-ups, and they would list far from the original. |
| `NAME/@OWNER/RANDOM-ID` | The news would still need the body. |
| `NAME/@OWNER/LABEL` (chosen) | An original whose name is near 255 bytes can have none. |

Owners and labels have no slash, so the name parses from its end in one way. The label travels with the catalog, which converges where bodies may not.

## Polling, not the event stream

Ages, checked times, holdings, the outbox and kept blocks all change without a watch event, so the page would have to poll anyway. It asks every 2 s while it is visible, and patches the elements in place. With 200,000 items it loaded in 249 ms, searched in 41 to 75 ms and listed what is near in 186 ms; with 1,000 items, 182 ms, 38 to 93 ms and 126 ms.

The device lists by name. "Near me" at first sorted one page of 5,000, and in the large catalog more than that were within 250 m, so the nearest could be missing. It then halved the circle until one page held all of it, which had [a fault of its own](#nearest-first-and-the-map).

## Floors on disk

Commands run side by side, and the Go package should not need `flock`. A floor is the name of an empty file, and the higher name is made before the lower goes. A whole `get` of a local item, with that floor, takes 12 ms.

Floors are kept by incident ID. Two lab districts of one seed had the same ID, and a floor from the first made an item unreachable in the second.

## What was slow

| Case | Before | After | Change |
| --- | --- | --- | --- |
| `ls --json`, 200,000 items | 2.4 s, 364 MB | 1.5 s, 29 MB | print page by page |
| `put` of 200 files of 2 KB | 7.1 s | 5.3 s | 16 writes at once, not 8 |

The machine's load differed between those runs; the memory is the firm figure. A plain `ls` of 200,000 takes 1.1 s, nearly all of it the command's own CPU, and prints from the first page on. Twelve files of 200 KB took 14 s, where the bare channel needs 10 s.

Measured again on 4f4a303, with 8 devices and half to three quarters of the 32 cores busy: `ls` of 200,000 items took 1.5 s,
`ls --json` 1.6 s and a search 0.05 s (medians of five). On b004f96 the page loaded in 303 ms, searched in 129 ms and listed what is near in 348 ms.

## The manual's first example

Run as a script, `put --place here` failed: the district's devices answer before their first fix, which comes once a
second. A fix at the lab's first tick would only have narrowed the race, and a real device that has just started has the same one,
so `put` waits up to 3 s. A read from the farthest crew also missed with `channel-busy` on idle air, in three of three
tries within 4 s of the start and not in one try after 10 s. The cause was not traced; the example now retries.

## Which follow-ups head an item

A new record under a deleted one's name was headed by the old "evacuated". The catalog does not say whether a version is an edit or a fresh start.

| Option, judged on paper | Against |
| --- | --- |
| Compare ages | A crew out of reach can follow up the old record after the new one is written. |
| Put the version in the follow-up's name | It breaks the released form of the name. |
| Have the catalog count deletions | A wiped owner does not know the count, and every listing would pay for it. |
| `about=VERSION` in the follow-up's content type, and ages where that is missing (chosen) | Mending a typing slip also moves the follow-ups down, under "About an earlier version". |

[Doubt demotes](follow-ups.md). The top of the item still counts them.
Lists had a second fault of this kind: they ordered follow-ups by name, and a filter or the end of a page could show the stale one alone. Threads now come from all follow-ups.

The same words given twice become `still there (2)`. Writing over the first would have lost its details.

## Captions and drafts

A caption is a parameter of the content type, because the type travels with the catalog: a crew that cannot get a 250 KB photo still reads what it shows.
The price is a limit of about 100 letters. A JPEG comment has no such limit, but needs the body, and suits no other file. A follow-up would be a second write that can fail alone.

A draft was keyed by the version that it began from, so reopening an item after a conflict found none. It now keeps a fingerprint of that content.
Version numbers would not do: they change when a queued write is saved, with nothing new to see. The place has the same trap: "where I am" in a draft that is restored 300 m on means where it was typed.

## Nearest first, and the map

Halving the circle until it fitted one page could make 1 km reach less far than 250 m. The device now sorts by distance, and the halving is gone.
The test for that failed all the same, since a new radius also undid "Show more".

The map is positioned buttons on a CSS grid, with no library: without tiles, a library would add only a pinch gesture, which gloves cannot make.
Markers within 56 px merge, and an urgent one leads its cluster. A tap on the ground moves the cross, so a spot can be picked without dragging.

In a `laptop` district the nearest 1,000 items ended at 320 m, every marker was a cluster of files, and the ground beyond looked empty.
So the map has a search, greys out what it has not drawn, and always draws urgent items.

A tap just after a drag was lost in 2 of 12 tries, and in none of 4 after a pause: Chromium seems to spend it on stopping a fling.
The map now takes its touches from the browser, and 32 of 32 arrived.

Screenshots showed what the tests had passed. The readiness verdict was off the screen while its block was typed, so the choices moved above it, folded.
The main button looked like a pressed toggle, and is now blue. Anything within 5 m read "0 m N", and now reads "right here".

## Drafts that outlast their tab

Drafts were in the tab's own storage. In the browser's, two tabs would share one, and saving in either would clear what the other had typed.
So each draft has its own key, and a tab holds a Web Lock on it while the form is open; the browser frees that even after a crash. A draft about a spot on the map could never
have been found again, so the list of items leads to all that no tab holds. Keeping drafts on the device was rejected: they matter most when it does not answer.

## What only the device can say

"Nobody else saw it" was worded from a listing up to 2 s old, and the question "Discard?" can stay open for longer. It now comes from the answer to the removal itself.
The page also refused a correction whose name the discarded write had meanwhile taken. Unless the write must wait, the device now decides that.

A photo is sent whole to the device for its place before it is shrunk, which strips the EXIF. A reader in JavaScript would have been a second one to keep right.
A layer that names no place gets none, or `ready` could not count it as unplaced. A photo without one stays where the device is, and the form says so.

Screenshots again showed what the tests had passed. The draft of an edit looked like its item, and two queued edits of one item looked alike.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### The page

<http://127.0.0.1:7440> lists, maps, reads and writes items, counts victims and hazards, and gets a crew ready. It keeps drafts in the browser, and loads nothing from elsewhere. Another machine needs a token and TLS.

- **Saving.** An edit is saved only over what it showed. While a save is unconfirmed, the form is locked and repeats it, after a reload too, unless you tap "Stop asking".
- **Finding.** The search covers names, owners, captions and the text of notes. Lists and the map include what waits in the outbox.
- **Photos** and other files go as they are, with their EXIF data. A photo's date stands above it. A large one shows its preview first, how far it has come, and the time left. HEIC gets a preview only from a browser that can draw it.

### Commands

`put`, `get`, `rm`, `ls` and `watch` handle items, and `outbox` and `status` show the device. Each explains itself with `--help`, and takes `--json`. A `PREFIX` is the start of a name, without the owner.

- **Floors.** The highest version that you have seen of each item is kept under `$XDG_STATE_HOME/cairn`. `get`, `ls`, `watch` and `board` show nothing below it; `ready` tells what the device has.
- **Others' edits.** `put` and `rm` exit 1 if the item has changed since you last read or wrote it, as on the page. `get` it, or give `--overwrite`. Only a `get` that has delivered the body counts, and a queued write keeps that condition until it is saved. An unseen edit with a lower number, as after a lost disk, is kept as a conflict. So is an item that you have never read or written, under a `put`; `rm` deletes such an item.
- **Hazards.** `put --urgent` sends up to 10 KB to every device ahead of other items. A new body is urgent only if its `put` says so too.
- **Nothing matches.** `ls` exits 3 if no item at all has that `PREFIX`, `--owner` and `--near`, unless you give `--empty-ok`.
- **Files.** `put` refuses a GeoPackage or other SQLite file whose edits still lie beside it, so close it first. Through a pipe or the page, one in WAL mode is always refused. In a folder it skips and names what systems hide, such as dot files and recycle bins. Text that is not UTF-8 gets no charset unless `--type` gives one.
- **Names.** `put` and `rm` act on the item that looks like `NAME`, in any Unicode form.
