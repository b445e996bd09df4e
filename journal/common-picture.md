# The common picture

**Problem.** Cairn carried a task force's data and did not show it. A damage layer opened as raw JSON, GDAL opened a listing of 58 tiles as one feature, and nobody could count the victims who wait.

All of it rests on listings and reads, and nothing was added to the core. A request for many items makes an ordinary read of each, with one deadline for all. An export from the store would have been quicker, but would serve old copies while the device doubts its catalog.

## Who reads the files

Go does, and the page only draws. The readers that find a layer's place already passed over what real KML and GPX get wrong, so they now give features too. GeoJSON's coordinates and properties are passed on as they were written.

| Reader of PMTiles | Binary | Private memory at start | Modules |
| --- | --- | --- | --- |
| none, with `net/http` | 5.2 MB | 0.9 MB | 1 |
| `paulmach/orb` for vector tiles, with our own header and directories (chosen) | 7.5 MB | 1.1 MB | 5 |
| `protomaps/go-pmtiles` | 49.6 MB | 6.2 MB | 89 |

Each is a program that calls one function of the library, measured once by `RssAnon`. The format's own library has the clients of three clouds and SQLite in the package that reads a header. Every device would carry them, and the lab 640 times. The directory is 100 lines, and is tested on the specification's numbers and a real file.

The Go modules for MGRS that we asked for, `tzneal/coordconv` and `klaus-tockloth/coco`, were not available. `internal/usng` is tested against GDAL's projection and references from the npm package `mgrs`. The page asks the device to convert, so there is one implementation.

A map library for the page would have had to be copied into the repository, since `go install` runs no npm.

## Drawing

The canvas is twice as wide and high as the map. A drag slides it, and it is painted when the finger lifts or its edge would show. Before, every move rebuilt the markers and the lists. With 5,000 buildings in view at 360 by 740 px, 100 moves took 12 ms and the painting at their end 167 ms (one run of `TestADragOfFiveThousandBuildingsPaintsNoneOfThem`: Chromium without a GPU, on a machine with twice as much work as cores). A second run, on a quieter one, took 3 and 28 ms. No phone has been tried.

## A record's status

| Option, judged on paper | Against |
| --- | --- |
| The owner edits the record | The crew that extricates is seldom the one that reported. |
| The furthest status wins | A slip to `evacuated` could never be undone, and hides a victim. |
| The newest word wins | A late `found` from another island silently undoes `evacuated`, and nobody checks which is right. |
| Each follow-up lists those that its writer saw | Exact, but a type has 127 bytes, and news is the scarce thing. |
| The newest wins, and a step back is a dispute unless it names the status that it takes back (chosen) | A second, unseen `evacuated` from before that correction is taken back too. That errs towards more to do. |

The body's own status is always the oldest word. Dated by its version, it would bring back an evacuated victim whenever the owner mended a slip ([417](bugs/417-correction-drops-follow-up.md)).

A property test, that whoever has seen a dispute can settle it, found a fault in the first rule: where ages could not order two words, one's correction hid a dispute that came back after the next word.

The sector is in the body, where it can be corrected. In the name it would be known of a record that is out of reach, but a correction would make another record, without the follow-ups.

The board reads what the device holds without counting that as demand, or an open board would outweigh everything else in the cache.

A board of 5,000 held victims with 2,500 follow-ups took 256 to 354 ms, and a small area of it 31 to 40 ms (five requests each over loopback, on a machine with more work than cores). Chromium showed it in 0.5 s, and each refresh held the page for about 0.1 s.
It is not paged, since its counts need every record and pages could disagree. But its 3.8 MB every 2 s would have filled a phone's link, so it is now compressed, to 0.27 MB.

## Photos from the page

The page shrank photos to 262,144 bytes, which lost the detail that a structures specialist needs, and all EXIF data but the date. It now sends the original behind a preview, which it draws on a canvas: 3,832 bytes for the sample of 2.2 MB. The price is that photo's 11 s of air, where it was 1.3 s.

In one `lab demo`, saving that photo took 21 s on busy air. The page promised 70, 39 and 54 s more during its slow first 9 s, and from then on 16, 11, 7, 4 and 3 s where 10, 8, 6, 4 and 2 were left.

A draft's file moved to IndexedDB, since `localStorage` has room for one original at most. Pictures have blob URLs, or a data URL of megabytes would be built at each key. A request's time limit now grows with its body.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### The map

The map draws every GeoJSON, KML, KMZ and GPX item in view, and TAK's markers, shapes and routes. A feature has its own colours (`fill`, `stroke`, `marker-color`), or else that of its damage grade. Tap one for its properties, owner and age. The label of several records gives the people who still need help. A status has no marker of its own where the board has no record. "Layers and records" hides notes and files, unless they are urgent. Devices beyond the group, and those that have lost their fix, stand where they were last heard.

| Ground that is | Means |
| --- | --- |
| cross-hatched | Its layer is out of reach, still coming, broken, or changed in the outbox. Or the device has yet to tell of that ground. |
| striped | Its layer is outdated, in conflict or from a lost device, or there has been no news of its owner for 30 minutes. |

The map fetches the 200 nearest layers by itself, each of up to 2 MB. Open or `keep` a larger one.

**A basemap** is a PMTiles item of version 3, compressed with gzip or zstd. Its tiles are pictures, or vectors whose layers are named as by Protomaps, OpenMapTiles or Shortbread. Only Protomaps' vectors have been tried with a real file. `pmtiles extract --bbox` cuts one to size.

**USNG**, which is MGRS, is shown for the cross, for items and for the device. The page, `--place`, `--near` and the API take it wherever they take degrees, with its zone and square: `32U NE 6494 3279`. It stands for the middle of that square. The polar regions have none.

### One layer for GIS

`GET /v1/features` gives a selection as one GeoJSON layer. It is tested with GDAL, through which QGIS opens the URL as a vector layer.

It has the features of each GeoJSON, KML, KMZ, GPX or Cursor on Target item, and a point for any other item with a place. A note's text is its `description`. A follow-up whose record has moved or left the board is left out. So is what waits in the outbox, and what it will change has `cairn_waiting`.

| Property | Holds |
| --- | --- |
| `cairn_item`, `cairn_version`, `cairn_age_ms`, `cairn_checked_ms` | the item, as in a read |
| `cairn_problem` | why the item could not be read, or `broken`. A layer that is out of reach is a point with this and `cairn_extent` |
| `cairn_grade` | `destroyed`, `major`, `moderate`, `minor`, `possible` or `none`, from the words in `damage_gra`, `grading`, `damage`, `damage_level` or `grade` |
| `cairn_kind`, `cairn_status`, `cairn_before_edit`, `cairn_outdated`, `cairn_disputed` | a record's state; the last also marks TAK events that disagree |
| `stroke`, `stroke-width`, `fill`, `fill-opacity`, `marker-color` | the styles of KML, GPX and Cursor on Target. An event also has `name`, `description` and `cot_type` |

The collection ends with what it lacks: `cairn_missing` counts the items that are not held, `cairn_broken` the layers that cannot be drawn whole and the broken records, and `cairn_unplaced` the items with no place. `cairn_problems` names the first 100 with their reasons.

Layers that are not on the device are fetched for up to `wait`, 5 s in all by default. `older=ok` works as in a read. Floors are `min=VERSION,OWNER/NAME`, once for each item. A device that has started alone needs at least `min=0`.

A layer may have 250,000 positions and 100,000 features, in WGS 84. Its text is in UTF-8, in UTF-16 with a byte order mark, or in the encoding that its XML declares. UTF-8 that declares another counts as broken. KML's network links and the pictures of its overlays are not read, so a layer with an overlay, or with nothing but links, counts as broken. So does a file that is named as a layer and is none.
