openapi: 3.0.3
info:
  title: Cairn device API
  version: "1"
  description: >-
    One device's view of the incident's items. Every answer has Cairn-Incident, the incident's ID.
    Every answer from 400 up has an Error body. Any request may get 400, 401, 403 or 429.
    An unknown query parameter gets 400. So does a repeated one, but for min, to, member, seen and wrote. Every path that takes GET takes HEAD.
servers:
  - url: http://127.0.0.1:7440
security: [{}, {bearer: []}, {basic: []}]
paths:
  /v1/items/{owner}/{name}:
    parameters:
      - $ref: "#/components/parameters/ItemOwner"
      - $ref: "#/components/parameters/ItemName"
      - name: wait
        in: query
        description: The longest wait, up to 5m. With 0 the device answers alone. Without it, a large body's write also gets twice its airtime, and its read lasts while chunks keep coming.
        schema: {type: string, default: 5s}
    get: &read
      summary: Read one whole version
      parameters:
        - name: min
          in: query
          description: The client's floor, which is the highest version of the item that it has seen, or 0.
          schema: {type: integer, format: int64, minimum: 0, maximum: 9007199254740991}
        - name: older
          in: query
          description: Accept this device's last version although a newer one is known. Never below the floor.
          schema: {type: string, enum: [ok]}
        - {name: preview, in: query, description: "In place of a body of over 262,144 bytes, give its preview.", schema: {type: string, enum: [ok]}}
        - {name: If-None-Match, in: header, description: Also sets a floor., schema: {type: string}}
        - {name: If-Match, in: header, description: Any other version gets 412. It sets no floor., schema: {type: string}}
        - {name: Range, in: header, description: "One range of bytes. Only its chunks are fetched. Several get the whole body.", schema: {type: string}}
        - {name: If-Range, in: header, description: "A Cairn-Body-Tag or an ETag. Any other version comes whole. With an ETag so does a small one, or one whose number another body may share.", schema: {type: string}}
      responses:
        "200":
          description: The version's body, with the type that it was saved with.
          headers: &version
            Cairn-Owner: {required: true, schema: {type: string}}
            Cairn-Version: {required: true, schema: {$ref: "#/components/schemas/Version"}}
            Cairn-Age-Ms: {required: true, description: Since its writer handed it over., schema: {type: integer, format: int64}}
            Cairn-Checked-Ms:
              {required: true, description: Since this device was known to be level with the owner., schema: {type: integer, format: int64}}
            Cairn-Age-At-Least: {description: The age is only a lower bound., schema: {type: string, enum: ["true"]}}
            Cairn-Checked-At-Least: {description: The time since the check is only a lower bound., schema: {type: string, enum: ["true"]}}
            Cairn-Age-Guessed: {description: The age rests on a wall clock that may have changed or has crossed slow links., schema: {type: string, enum: ["true"]}}
            ETag: {required: true, schema: {type: string}}
            Cairn-Body-Tag: {description: "With a large body: what names it in If-Range.", schema: {type: string}}
            Cairn-Place: {schema: {type: string}}
            Cairn-Extent: {description: "SOUTH,WEST,NORTH,EAST in degrees.", schema: {type: string}}
            Cairn-Same-As: {description: "VERSION,EARLIER_MS, as same_as in a listing.", schema: {type: string}}
            Cairn-Displaced: {description: "A saved version that the owner wrote over unseen, and that is kept.", schema: {type: integer, format: int64}}
            Cairn-Conflict: {description: "Nothing shows which of the two was written later. The owner's next new write settles it.", schema: {type: string, enum: ["true"]}}
            Cairn-Follow-Ups: {description: "How many follow-ups the item has, if any. Its entry in a listing has them.", schema: {type: integer}}
            Cairn-Urgent: {schema: {type: string, enum: ["true"]}}
            Cairn-Preview: {description: This is the preview and not the body., schema: {type: string, enum: ["true"]}}
            Content-Location: {description: "The item's path, if it is stored in another Unicode form.", schema: {type: string}}
            Cairn-Revoked: {description: The version is signed by a key that has been revoked since., schema: {type: string, enum: ["true"]}}
            Cairn-Joining: {description: The device has started and does not have the whole catalog yet., schema: {type: string, enum: ["true"]}}
            Cairn-Superseded-By: {schema: {$ref: "#/components/schemas/Version"}}
          content: &bytes
            "*/*": {}
        "204": {description: A preview was asked for and this large version has none., headers: *version}
        "206": {description: The range that Content-Range names., headers: *version, content: *bytes}
        "304": {description: The version matches If-None-Match., headers: *version}
        "410":
          description: The version is a deletion.
          headers: *version
          content: &error
            application/json: {schema: {$ref: "#/components/schemas/Error"}}
        "503":
          description: >-
            Unreachable in this island. The reason is no-holder, channel-busy, only-older, unknown-item, catching-up, no-room or archived.
          headers:
            Retry-After: {required: true, schema: {type: integer}}
            Cairn-Moving: &moving {description: "The body is large and still crossing the air, so a repeat will get further.", schema: {type: string, enum: ["true"]}}
          content: *error
        4XX: &refused {$ref: "#/components/responses/Refused"}
    head: *read
    put:
      summary: Save a version on this device and another
      description: >-
        A try is dated by its arrival, and writes on one HTTP/1.1 connection keep their order. For a right age on a link that can drop out,
        count the wait for the connection too, and set TCP_USER_TIMEOUT to 2 s. Closing only the sending side is no hang-up.
        An exact spelling of the name wins, and a write without a condition always writes that one, so items never merge.
        A write with a key and no date gets 504 in place of 503, unless its base was written since the device's start.
        In the outbox, an item that waits holds up no other, and a condition passes over a write that may_be_saved.
        A queued follow-up without about goes after the waiting write of its item, and is refused unless that is saved.
      parameters:
        - &queue
          name: queue
          in: query
          description: If it cannot be saved now, keep it in the outbox and answer 202.
          schema: {type: string, enum: [ok]}
        - &key {name: Idempotency-Key, in: header, description: With or without quotes., schema: {type: string, maxLength: 255}}
        - &repeat
          name: Cairn-Repeat-After-Ms
          in: header
          description: 0 on a first try, and on a repeat the time since then, erring high. A key of your own needs it, unless the write names what it was made over.
          schema: {type: integer, minimum: 0}
        - &guessed {name: Cairn-Repeat-After-Guessed, in: header, description: "That time rests on a wall clock, so it gives only the age.", schema: {type: boolean}}
        - &over {name: Cairn-Sent-Over, in: header, description: "The write's base: the item's tip before the first try, or 0 for none. If the item has had another write since, both are kept as a conflict.", schema: {type: integer, format: int64, minimum: 0}}
        - &after
          name: Cairn-After
          in: header
          description: In place of If-Match, the key of the write that this one was made over, which may still wait. It falls if that one does, or if another comes between.
          schema: {type: string, maxLength: 255}
        - &seen
          name: seen
          in: query
          description: >-
            A version that the write's user has been shown; may be repeated. With this or wrote, the write goes only over no version,
            one up to the highest of those, one that only repeats one of them, or a write that wrote names.
            A lower version that it does not name is kept beside it, as a conflict.
          schema: {type: integer, format: int64, minimum: 0}
        - &wrote {name: wrote, in: query, description: "The key of an earlier write by the same user; may be repeated.", schema: {type: string}}
        - &now {name: now, in: query, description: "With queue, seen and wrote are judged only as the outbox takes the write. It still erases only what they name.", schema: {type: string, enum: [ok]}}
        - &match {name: If-Match, in: header, description: "The versions of which one must be current, or * for any. A weak tag never matches.", schema: {type: string}}
        - {name: If-None-Match, in: header, description: The item must not exist., schema: {type: string, enum: ["*"]}}
        - name: Cairn-Place
          in: header
          description: >-
            LAT,LON in degrees, or none for neither a place nor an extent. Without it, the place that a photo or a GeoJSON, KML, KMZ or GPX
            body names, unless the earlier version corrected its own body's; or else the earlier version's.
          schema: {type: string}
        - {name: Cairn-Extent, in: header, description: "SOUTH,WEST,NORTH,EAST in degrees, or none. Without it, as for Cairn-Place.", schema: {type: string}}
        - {name: Cairn-Preview, in: header, description: "A JPEG of up to 8,000 bytes, in base64. It is kept only with a body of over 262,144 bytes.", schema: {type: string}}
        - &w_same {name: Cairn-Same-As, in: header, description: "VERSION,EARLIER_MS, as same_as in a listing.", schema: {type: string}}
        - &w_age {name: Cairn-Age-Ms, in: header, description: "With Cairn-Same-As, and without queue: the age that the version keeps.", schema: {type: integer, format: int64}}
        - &w_restores {name: Cairn-Restores, in: header, description: "With Cairn-Age-Ms: the commit in an export's index, so that the new version descends from that one. If its signature is bad, the answer is 400 damaged.", schema: {type: string, format: byte}}
        - &w_at_least {name: Cairn-Age-At-Least, in: header, description: That age is only a lower bound., schema: {type: boolean}}
        - {name: Cairn-Database-Closed, in: header, description: "No edits lie in a file beside the body. Without it, an SQLite database in WAL mode, or of another size than its header gives, gets 400 database-log.", schema: {type: boolean}}
        - {name: Cairn-Urgent, in: header, description: "Sends it to every device ahead of other items. Up to 10,240 bytes.", schema: {type: boolean}}
      requestBody: {description: "Any bytes, up to 16,777,216.", content: *bytes}
      responses: &written
        "200": &saved
          description: Saved on two devices. 201 if the item is new.
          headers:
            Cairn-Version: {required: true, schema: {$ref: "#/components/schemas/Version"}}
            Idempotency-Key: {required: true, schema: {type: string}}
            Cairn-Other-Labels: &other_labels {description: "Which of urgency, type, place and extent a repeat gave otherwise than its first try. They are not taken.", schema: {type: string}}
          content:
            application/json: {schema: {$ref: "#/components/schemas/Saved"}}
        "201": *saved
        "202":
          description: On this device only, in the outbox.
          headers:
            Location: {required: true, schema: {type: string}}
            Cairn-Other-Labels: *other_labels
          content: &queued
            application/json: {schema: {$ref: "#/components/schemas/QueuedWrite"}}
        "204": {description: "A queued deletion was made over the item's queued creation, and has dropped that and the writes after it. None was saved."}
        "404": {description: "A deletion of a name that the owner does not know.", content: *error}
        "409": {description: "An earlier write of this item, or of the one that it follows up, waits in the outbox. Send queue=ok to follow it.", content: *error}
        "412": {description: The condition failed., content: *error}
        "413": {description: The body is too large., content: *error}
        "422": {description: "The key was used for another name or body. With the reason other-labels, the request says that it is a first try, and its write is saved or queued with another urgency, type, place or extent.", content: *error}
        "428": {description: "The key is unknown, and the write names nothing that it was made over. The error is base required if the item exists, and date required if the write has no Cairn-Repeat-After-Ms either.", content: *error}
        "503": {description: "Not saved, and never visible. The reason is alone, no-room, channel-busy, no-time, catching-up or twin.", content: *error}
        "504":
          description: Unconfirmed. Repeat the write with the same Idempotency-Key to settle it, unless the reason is superseded or order-unknown.
          headers:
            Idempotency-Key: {required: true, schema: {type: string}}
            Cairn-Moving: *moving
          content: *error
        "507": {description: The disk or the outbox is full., content: *error}
        4XX: *refused
    delete:
      summary: Save a deletion, which is a version
      description: >-
        With Cairn-Same-As and Cairn-Age-Ms it brings back an export's deletion, even of a name that the owner does not know. That of a TAK event gets 400 if the event would stand as before.
        A queued deletion drops the item's waiting writes, unless its base lacks them. With a condition, or if it may be a repeat, it does so only once it has succeeded.
        If-Match with the version under a waiting write fails. A deletion that is made over a waiting write is refused if that write would be.
        One that drops a write, or has a base, is saved even if the device knows no version, since a lost disk may have saved one. Any other is then not-found.
      parameters: [*queue, *key, *repeat, *guessed, *over, *after, *seen, *wrote, *now, *match, *w_same, *w_age, *w_restores, *w_at_least]
      responses: *written
  /v1/items:
    get:
      summary: List the catalog by name and then owner, without deleted items
      description: A power cut can take back the last 10 s of news, but for versions that have been read, until a neighbour tells it again.
      parameters:
        - &prefix {name: prefix, in: query, description: "The start of the name, in any Unicode form.", schema: {type: string}}
        - &owner {name: owner, in: query, description: A device's name or me., schema: {type: string}}
        - {name: name, in: query, description: "With owner and nothing else: the one entry that a read of this name finds, even a deletion.", schema: {type: string}}
        - {name: unconfirmed, in: query, description: "The one further parameter that name takes: describe an own item's unconfirmed write too.", schema: {type: string, enum: [ok]}}
        - {name: search, in: query, description: "Words that must all occur in the name or the owner, in any case or form.", schema: {type: string}}
        - {name: text, in: query, description: "The words may also be in a caption, or in a body of up to 32,000 bytes that is here.", schema: {type: boolean}}
        - {name: held, in: query, description: "Only items whose bytes are here, or with no only the others. False lists all.", schema: &either {type: string, enum: ["true", "false", "no"]}}
        - {name: reach, in: query, description: Only items that are here or in the radio's group., schema: {type: string, enum: [group]}}
        - {name: urgent, in: query, description: "Only urgent items, or with no only the others. False lists all.", schema: *either}
        - {name: deleted, in: query, description: Deleted items too., schema: {type: string, enum: [ok]}}
        - {name: order, in: query, description: The nearest first., schema: {type: string, enum: [near]}}
        - &near {name: near, in: query, description: "LAT,LON, or me for this device's fix.", schema: {type: string}}
        - &within {name: within, in: query, description: "Metres from near, to an item's place or the edge of its extent.", schema: {type: number, default: 250}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 5000, default: 1000}}
        - {name: page, in: query, description: The next of the page before., schema: {type: string}}
      responses:
        "200":
          description: One page.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Listing"}}
        4XX: *refused
  /v1/watch:
    get:
      summary: Follow versions, deletions and bodies as they come
      parameters:
        - *prefix
        - *owner
        - {name: since, in: query, description: A listing's cursor or an event's id. The default is now., schema: {type: string}}
        - {name: Last-Event-ID, in: header, description: Overrides since., schema: {type: string}}
      responses:
        "200":
          description: >-
            Server-sent events. The data of version, deleted and arrived is an Item; arrived says that the body of a
            known version is now here. A stream from now begins with a bare id. After reset, list again:
            the cursor was not this device's, a version or deletion since it has been replaced, or other sites have more changes than can come in time. The stream goes on from now.
          content:
            text/event-stream: {}
        4XX: *refused
  /v1/crew:
    get:
      summary: Show who is going with this device, after calling them for up to 1.5 s
      responses:
        "200": &crew
          description: The crew.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Crew"}}
        4XX: *refused
    put:
      summary: Say who is going. Those named are told when in reach, and leave their former crews
      parameters:
        - name: member
          in: query
          required: true
          description: Each device that goes. This one must be among them, by its name or as me.
          schema: {type: array, maxItems: 64, items: {type: string}}
      responses:
        "200": *crew
        "507": &failed {description: The disk failed., content: *error}
        4XX: *refused
    delete:
      summary: End the crew, with its keeps and forecasts, for all its members
      responses:
        "204": {description: "It has ended, and will on every member."}
        "404": {description: There is no crew., content: *error}
        "507": *failed
        4XX: *refused
  /v1/ready:
    get:
      summary: Sum up how much of these items this device and its crew hold, after calling them for up to 1.5 s
      parameters: &selection [*prefix, *owner, *near, *within]
      responses:
        "200":
          description: The sums.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Readiness"}}
        4XX: *refused
  /v1/keep:
    parameters: *selection
    get:
      summary: Show the progress of every keep, or of those with exactly this selection
      parameters:
        - name: wait
          in: query
          description: With 0 the crew is not called, so members may show as silent and their copies not count.
          schema: {type: string, enum: ["0"]}
      responses:
        "200":
          description: The keeps.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Keeps"}}
        4XX: *refused
    put:
      summary: Fetch and hold these items ahead of need, across restarts. Send prefix (which may be empty), owner or near
      parameters:
        - &group {name: group, in: query, description: The keep is for every member of the crew., schema: {type: boolean}}
        - &empty
          name: empty
          in: query
          description: Accept a selection that has no item yet. A keep of a bare prefix always does.
          schema: {type: string, enum: [ok]}
      responses:
        "200": &planned
          description: The progress so far.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Plan"}}
        "404": &nomatch {description: "The selection has no item (no-match).", content: *error}
        "507": {description: "They cannot fit (no-room), or the disk failed.", content: *error}
        4XX: *refused
    delete:
      summary: End a keep, given by its id or as it was put
      parameters:
        - *group
        - &id {name: id, in: query, schema: {type: string}}
      responses: &withdrawn
        "204": {description: "It has ended, and will on every member that follows it."}
        "404": {description: There is no such plan., content: *error}
        "507": *failed
        4XX: *refused
  /v1/next:
    get:
      summary: Show the crew's forecasts
      responses:
        "200":
          description: The forecasts.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Forecasts"}}
        4XX: *refused
    put:
      summary: Tell the whole crew that it will soon read these items. Send prefix, owner or near
      parameters:
        - *prefix
        - *owner
        - *near
        - *within
        - {name: for, in: query, description: "How long the forecast lasts, from 1s to 24h.", schema: {type: string, default: 30m}}
        - *empty
      responses: {"200": *planned, "404": *nomatch, "507": *failed, 4XX: *refused}
    delete:
      summary: End a forecast, given by its id or as it was put
      parameters: [*prefix, *owner, *near, *within, *id]
      responses: *withdrawn
  /v1/features:
    get:
      summary: Give a selection as one GeoJSON layer, with each layer's features and a point for any other item that has a place
      parameters:
        - *prefix
        - *owner
        - *near
        - *within
        - &one {name: name, in: query, description: "With owner, and in place of prefix: that one item.", schema: {type: string}}
        - &gather_wait {name: wait, in: query, description: "The longest wait for all that is not here, up to 5m.", schema: {type: string, default: 5s}}
        - &floors {name: min, in: query, description: "One item's floor as VERSION,OWNER/NAME, or 0 for none. It may be repeated.", schema: {type: string}}
        - {name: older, in: query, description: Accept this device's last version of each item., schema: {type: string, enum: [ok]}}
      responses:
        "200":
          description: A FeatureCollection.
          content:
            application/geo+json:
              schema:
                type: object
                required: [type, features, cairn_missing, cairn_broken, cairn_unplaced, cairn_behind, cairn_problems]
                properties:
                  type: {type: string, enum: [FeatureCollection]}
                  features:
                    type: array
                    items:
                      type: object
                      required: [type, geometry, properties]
                      properties:
                        type: {type: string, enum: [Feature]}
                        geometry: {type: object, nullable: true}
                        properties:
                          type: object
                          required: [cairn_item, cairn_version, cairn_age_ms, cairn_checked_ms]
                          properties:
                            cairn_item: {type: string, description: OWNER/NAME.}
                            cairn_version: {$ref: "#/components/schemas/Version"}
                            cairn_age_ms: {type: integer, format: int64}
                            cairn_checked_ms: {type: integer, format: int64}
                            cairn_age_at_least: {type: boolean}
                            cairn_age_guessed: {type: boolean}
                            cairn_checked_at_least: {type: boolean}
                            cairn_urgent: {type: boolean}
                            cairn_conflict: {type: boolean}
                            cairn_displaced: {type: boolean}
                            cairn_revoked: {type: boolean}
                            cairn_superseded_by: {$ref: "#/components/schemas/Version"}
                            cairn_problem: {type: string, description: "broken, or why its item could not be read."}
                            cairn_id: {description: The id that the feature had in its layer.}
                            cairn_grade: {type: string, enum: [destroyed, major, moderate, minor, possible, none]}
                            cairn_kind: {type: string, description: "Of a record, as on the board."}
                            cairn_status: {type: string}
                            cairn_disputed: {type: boolean}
                            cairn_outdated: {type: boolean, description: As outdated on the board.}
                            cairn_before_edit: {type: boolean, description: "Its status is from before its last edit."}
                            cairn_waiting: {type: boolean, description: "A change of it, or of its status, is in this device's outbox, and is not shown."}
                            cairn_basemap:
                              type: object
                              description: Of a PMTiles item.
                              required: [extent, min_zoom, max_zoom, credit]
                              properties: {extent: {$ref: "#/components/schemas/Extent"}, min_zoom: {type: integer}, max_zoom: {type: integer}, credit: {type: string}}
                            cairn_type: {type: string, description: "Only on a point that stands for a whole item: its content type."}
                            cairn_extent: {type: string, description: "On such a point: SOUTH,WEST,NORTH,EAST."}
                  cairn_missing: {type: integer, description: The items that are not held.}
                  cairn_broken: {type: integer, description: "The layers that cannot be drawn, or only in part, and the broken records."}
                  cairn_unplaced: {type: integer, description: The items that were left out for having no place.}
                  cairn_behind: {type: boolean, description: The catalog may lack news.}
                  cairn_other_sites: &otherSites {type: string, enum: [unreached, too-many], description: "Why items of other sites may be lacking, or listed in older versions. It is then also behind."}
                  cairn_problems:
                    type: array
                    description: The first 100 of the missing and the broken.
                    items: {type: object, required: [item, reason, detail], properties: {item: {type: string}, reason: {type: string}, detail: {type: string}}}
        4XX: *refused
  /v1/board:
    get:
      summary: Give the victims, hazards and worksites of a selection with their present status, and count them
      parameters:
        - *prefix
        - *owner
        - *near
        - *within
        - *one
        - *gather_wait
        - *floors
        - {name: format, in: query, description: One row for each record., schema: {type: string, enum: [csv]}}
      responses:
        "200":
          description: The board, with the records that wait in the outbox.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Board"}}
            text/csv: {}
        4XX: *refused
  /v1/layers:
    get:
      summary: List, in one page, the items whose extent, type or name suggests a layer or a basemap
      parameters: *selection
      responses:
        "200":
          description: Their entries.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Listing"}}
        4XX: *refused
  /v1/tiles/{owner}/{name}:
    get:
      summary: Give one tile of a PMTiles item that is on this device
      parameters:
        - $ref: "#/components/parameters/ItemOwner"
        - $ref: "#/components/parameters/ItemName"
        - {name: version, in: query, required: true, description: "Any other gets 412. It may be outdated, as with older=ok.", schema: {$ref: "#/components/schemas/Version"}}
        - {name: z, in: query, required: true, schema: {type: integer}}
        - {name: x, in: query, required: true, schema: {type: integer}}
        - {name: "y", in: query, required: true, schema: {type: integer}}
      responses:
        "200": {description: "A picture, or a vector tile as the page draws it: JSON with SVG paths and labels, 4096 units wide.", content: *bytes}
        "204": {description: The map has no such tile.}
        "503": {description: That version is not here., content: *error}
        4XX: *refused
  /v1/usng:
    get:
      summary: Give a position in degrees and in USNG
      parameters:
        - {name: at, in: query, required: true, description: "LAT,LON or USNG, which near and Cairn-Place take too.", schema: {type: string}}
      responses:
        "200":
          description: Both forms. The polar regions have no USNG.
          content:
            application/json:
              schema: {type: object, required: [place, usng], properties: {place: {$ref: "#/components/schemas/Place"}, usng: {type: string}}}
        4XX: *refused
  /v1/fleet:
    get:
      summary: List every device that this one has heard or been told of, the worst first
      responses:
        "200":
          description: The devices. What is unknown is null or left out.
          content:
            application/json:
              schema:
                type: object
                required: [devices, risks]
                additionalProperties: false
                properties:
                  risks: {type: array, items: {type: string}, description: Why this view may mislead.}
                  usual: {type: array, items: {type: string}, description: "Those of the risks that a sound handheld has too: it has no list of the enrolled devices."}
                  devices:
                    type: array
                    items:
                      type: object
                      required: [name, state, risks, heard_ms, release, vitals]
                      additionalProperties: false
                      properties:
                        name: {type: string}
                        self: {type: boolean, description: It is the device that answers.}
                        state:
                          type: string
                          description: The kind of its worst risk. Take any that you do not know for a risk.
                          enum: [silent, twin, low-battery, disk, waiting, only-copy, unheard, away, "off", unknown, watch, revoked, stood-down, well]
                        risks: {type: array, items: {type: string}, description: "Sentences, the worst first."}
                        heard_ms: {type: integer, nullable: true, description: "Since it was last heard of, also through others."}
                        heard_at_least: {type: boolean}
                        release: {type: integer, nullable: true}
                        place: {$ref: "#/components/schemas/Place"}
                        place_age_ms: {type: integer}
                        place_age_at_least: {type: boolean}
                        battery_percent: {type: integer, description: When it was last heard of.}
                        vitals:
                          type: object
                          nullable: true
                          description: What it last said of itself.
                          required: [age_ms, room_bytes, queued, only_here]
                          additionalProperties: false
                          properties:
                            age_ms: {type: integer}
                            age_at_least: {type: boolean}
                            charging: {type: boolean}
                            room_bytes: {type: integer, description: "For further backups, rounded down to 250 KB."}
                            queued: {type: integer, description: Writes in its outbox.}
                            only_here: {type: integer, description: Saved versions that no other device is known to keep.}
        4XX: *refused
    put:
      summary: Give the names of all enrolled devices, so that those never heard of are listed too
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [incident_id, devices]
              properties:
                incident_id: {type: string}
                devices: {type: array, minItems: 1, maxItems: 8192, items: {type: string}}
      responses:
        "204": {description: "The device keeps this list, in place of any earlier one."}
        4XX: *refused
  /v1/transfers:
    get:
      summary: Show how far the large bodies have come that this device is saving or fetching
      responses:
        "200":
          description: Each that is under way.
          content:
            application/json:
              schema:
                type: object
                required: [transfers]
                additionalProperties: false
                properties:
                  transfers:
                    type: array
                    items:
                      type: object
                      required: [owner, name, sending, bytes, done_bytes]
                      additionalProperties: false
                      properties:
                        owner: {type: string}
                        name: {type: string}
                        sending: {type: boolean, description: "It is a write, and not yet saved."}
                        bytes: {type: integer}
                        done_bytes: {type: integer}
                        left_ms: {type: integer, format: int64, description: "At the pace of about the last 10 s. It is left out while nothing moves."}
        4XX: *refused
  /v1/copies:
    get:
      summary: List every copy that the device would serve or send
      responses:
        "200":
          description: The copies.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Copies"}}
        4XX: *refused
  /v1/outbox:
    get:
      summary: List the writes that no other device has confirmed, oldest first
      responses:
        "200":
          description: The queued writes.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Outbox"}}
        4XX: *refused
  /v1/outbox/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: integer, format: int64}}
    get:
      summary: Read a queued write's body
      responses:
        "200": {description: The body., content: *bytes}
        "404": &gone {description: It was saved or removed., content: *error}
        "500": {description: Its file is damaged., content: *error}
        4XX: *refused
    delete:
      summary: Remove a queued write
      parameters:
        - {name: Prefer, in: header, description: "return=representation asks for 200.", schema: {type: string}}
      responses:
        "200":
          description: The write that was removed. Its may_be_saved is final.
          content:
            application/json: {schema: {$ref: "#/components/schemas/QueuedWrite"}}
        "204": {description: "It will not be tried again. One that may_be_saved may appear even so."}
        "404": *gone
        "504": {description: "The disk has stalled, so it may or may not be removed.", content: *error}
        "507": {description: The disk failed., content: *error}
        4XX: *refused
  /v1/export:
    get:
      summary: Download the signed versions and deletions that this device holds
      parameters: [*prefix, *owner]
      responses:
        "200":
          description: An export file.
          content: &export
            application/vnd.cairn.export: {}
        "404": {description: "No item or deletion has that prefix and owner (no-match).", content: *error}
        4XX: *refused
  /v1/import:
    post:
      summary: Check and take in the versions of an export file, or a revocation file
      requestBody: {required: true, content: *export}
      responses:
        "200":
          description: The whole file was read.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Imported"}}
        "400": {description: "Not this incident's export or revocation, or cut short. Versions before the cut stay imported.", content: *error}
        4XX: *refused
  /v1/restore:
    post:
      summary: Import an export file that a person trusts
      description: Unlike import, it also takes this device's own versions under a revoked key, if they are those in its catalog.
      requestBody: {required: true, content: *export}
      responses:
        "200":
          description: The whole file was read.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Restored"}}
        4XX: *refused
  /v1/whereabouts:
    post:
      summary: Say which place and extent a photo or a map layer names, and store nothing
      requestBody: {description: "The file, such as a photo before it is shrunk. Its first 32 MB are read.", required: true, content: *bytes}
      responses:
        "200":
          description: What the file says.
          content:
            application/json:
              schema:
                type: object
                required: [place, extent, detail]
                properties:
                  place: {$ref: "#/components/schemas/Place"}
                  extent: {$ref: "#/components/schemas/Extent"}
                  detail: {type: string, description: "For a person: why it has no place, or what was left out. May be empty."}
                  taken: {type: string, description: "When a photo was taken, by its camera's clock: as in RFC 3339, but perhaps without an offset."}
        4XX: *refused
  /v1/position:
    put:
      summary: Tell the others where this device is, as a phone knows it; the later of this and its own fix counts
      parameters:
        - {name: at, in: query, required: true, description: "LAT,LON", schema: {type: string}}
      responses:
        "204": {description: "It goes with the beacons, unless the device withholds its position."}
        4XX: *refused
  /v1/battery:
    put:
      summary: Give the device a reading of its battery, in place of its own and until it restarts
      parameters:
        - {name: percent, in: query, schema: {type: integer, minimum: 0, maximum: 100}}
        - {name: left, in: query, description: "How long it will last, such as 10m. This, percent or both are needed.", schema: {type: string}}
        - {name: charging, in: query, schema: {type: boolean}}
      responses:
        "204": {description: "It is low with 15 minutes left, or at 10% if no time is known."}
        4XX: *refused
    delete:
      summary: Go back to the device's own readings
      responses:
        "204": {description: Done.}
        4XX: *refused
  /v1/handover:
    post:
      summary: Have devices of other groups keep all that is on this one; repeat every second until safe
      parameters:
        - name: to
          in: query
          description: The devices that stay. Only they count, whatever their group.
          schema: {type: array, maxItems: 64, items: {type: string}}
      responses:
        "200":
          description: The progress.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Handover"}}
        4XX: *refused
  /v1/retire:
    post:
      summary: Have two linked bases confirm what an order would retire; this retires nothing, and may take minutes
      parameters:
        - {name: owners, in: query, schema: {type: array, maxItems: 256, items: {type: string}}}
        - {name: prefix, in: query, schema: {type: string}}
        - {name: older_than_ms, in: query, schema: {type: integer, minimum: 0}}
        - {name: stand_down, in: query, description: The owners have gone home., schema: {type: boolean}}
        - {name: final, in: query, description: Add the text that the office signs., schema: {type: boolean}}
      responses:
        "200":
          description: The draft.
          content:
            application/json:
              schema:
                type: object
                required: [order, bases, versions, deletions, bytes, owners, examples, spared]
                properties:
                  order: {type: integer, minimum: 0}
                  bases: {type: array, items: {type: string}}
                  versions: {type: integer, minimum: 0}
                  deletions: {type: integer, minimum: 0}
                  bytes: {type: integer, minimum: 0}
                  owners: {type: integer, minimum: 0}
                  examples: {type: array, items: {type: string}}
                  spared: {type: object, required: [records, kept, unconfirmed, displaced], properties: {records: {type: integer, minimum: 0}, kept: {type: integer, minimum: 0}, unconfirmed: {type: integer, minimum: 0}, displaced: {type: integer, minimum: 0}}}
                  text: {type: string, description: "In base64. It is left out unless final is set, and the order would change something."}
        "409": {description: "This is no base, has no second one, or is not ready.", content: *error}
        4XX: *refused
  /v1/order:
    post:
      summary: Take an order that the office has signed, and tell all devices
      requestBody: {required: true, content: *bytes}
      responses:
        "200":
          description: It is on the disk.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Retirement"}}
        "409": {description: The device has that order or a later one., content: *error}
        "507": {description: The disk failed., content: *error}
        4XX: *refused
  /v1/displaced/{owner}/{name}:
    parameters:
      - $ref: "#/components/parameters/ItemOwner"
      - $ref: "#/components/parameters/ItemName"
      - {name: version, in: query, required: true, schema: {$ref: "#/components/schemas/Version"}}
    get:
      summary: Read a saved body that its owner wrote over without having seen it
      responses:
        "200": {description: The body., content: *bytes}
        "404": {description: This device has no such body., content: *error}
        4XX: *refused
    delete:
      summary: Discard such a body here, and everywhere if this device is its owner
      responses:
        "204": {description: "Readers are no longer told. If this device is its owner, its other holders drop it as they hear of this."}
        "404": {description: "This device knows of no such version, or the version that replaces it is not saved yet.", content: *error}
        "507": {description: The disk failed., content: *error}
        4XX: *refused
  /v1/status:
    get:
      summary: Describe the device, its links and its risks
      responses:
        "200":
          description: The status.
          headers:
            Cairn-Time-Ms: {description: "Always 1. A write that sends it back is taken as if it had not.", deprecated: true, schema: {type: integer, format: int64}}
          content:
            application/json: {schema: {$ref: "#/components/schemas/Status"}}
        4XX: *refused
  /v1/openapi.yaml:
    get:
      summary: Download this file
      responses:
        "200": {description: This file., content: {application/yaml: {}}}
        4XX: *refused
  /metrics:
    get:
      summary: Scrape the device
      responses:
        "200": {description: Prometheus metrics., content: {text/plain: {}}}
        4XX: *refused
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer, description: Needed if the node was started with --token-file.}
    basic: {type: http, scheme: basic, description: "For browsers. Any user name, with the token as password."}
  parameters:
    ItemOwner: {name: owner, in: path, required: true, description: A device's name or me., schema: {type: string}}
    ItemName:
      {name: name, in: path, required: true, description: "UTF-8 of up to 255 bytes. Slashes may be escaped or not.", schema: {type: string}}
  responses:
    Refused: {description: "Bad request, no token, not the owner, another site's page, or busy. Nothing changed.", content: *error}
  schemas:
    Version: {type: integer, format: int64, minimum: 1, maximum: 9007199254740991}
    Error:
      type: object
      required: [error, reason, detail]
      properties:
        error: &text {type: string}
        reason: *text
        detail: {type: string, description: A sentence for a person.}
        idempotency_key: *text
    Place:
      type: object
      nullable: true
      required: [lat, lon]
      properties: {lat: &number {type: number}, lon: *number}
    Extent:
      type: object
      nullable: true
      description: The ground that an item covers, in degrees. West is above east if it crosses the 180th meridian.
      required: [south, west, north, east]
      properties: {south: *number, west: *number, north: *number, east: *number}
    Saved:
      type: object
      required: [owner, name, version]
      properties:
        owner: *text
        name: *text
        version: &v {$ref: "#/components/schemas/Version"}
        conflict: {type: boolean, description: "The item had a version that the write did not name, which is kept beside it."}
    Item:
      type: object
      required: [owner, name, version, bytes, type, place, age_ms, checked_ms, held, reach, displaced, urgent]
      properties:
        owner: *text
        name: *text
        version: *v
        bytes: &count {type: integer, format: int64, minimum: 0}
        type: *text
        place: &place {$ref: "#/components/schemas/Place"}
        extent: &extent {$ref: "#/components/schemas/Extent"}
        age_ms: *count
        age_at_least: {type: boolean, description: The age is only a lower bound.}
        checked_ms: *count
        checked_at_least: {type: boolean, description: So is the time since the check.}
        age_guessed: {type: boolean, description: The age rests on a wall clock that may have changed or has crossed slow links.}
        same_as: &same_as
          type: object
          description: >-
            The version that this one only repeats, because it was signed again, restored or only changed in urgency.
            It keeps the follow-ups of that version, which is earlier_ms older.
          required: [version, earlier_ms]
          properties: {version: *v, earlier_ms: *count}
        held: {type: boolean, description: This version's bytes are here.}
        held_version: *v
        ended: {type: boolean, description: "In a listing: it is an urgent TAK event that is cancelled, deleted or replaced, or is such an ending, and has no displaced version."}
        one_holder: {type: boolean, description: "It is this device's own, and two holders of this version are not known."}
        displaced: {type: boolean, description: "Its owner wrote over a saved version unseen, which is kept."}
        displaced_version: *v
        conflict: {type: boolean, description: "Nothing shows whether the displaced version or the item's was written later."}
        reach: {type: string, enum: [device, group, out-of-reach], description: "Where this version's bytes are. The group is the radio's, not the crew."}
        urgent: &flag {type: boolean}
        deleted: *flag
        revoked: {type: boolean, description: "Its key has been revoked since, or it is not here and its owner has had one revoked."}
        follow_ups: &follow_ups
          type: array
          description: In a listing, the item's follow-ups, the newest first.
          items: {$ref: "#/components/schemas/FollowUp"}
        bearing: &bearing
          type: object
          description: In a listing, what a follow-up means for its record, or for the last write of that in the outbox.
          required: [subject, counts]
          properties: &bears
            subject: {type: string, enum: [current, earlier, newer, unknown], description: "The version that its writer saw, beside the record's. Unknown is current or earlier."}
            counts: {type: boolean, description: "It is about this record, perhaps before an edit, and not about another of the same name."}
            left_behind: {type: boolean, description: "The board has no record at its place any more, so it belongs on no map."}
            record_version: {type: integer, format: int64, description: "The saved version that it was judged by, unless it is listed under that."}
    FollowUp:
      type: object
      description: It has an item, or is queued on this device.
      required: [label, subject, counts, latest]
      properties:
        <<: *bears
        label: *text
        latest: {type: boolean, description: "It counts, and no other is known to outdate it. Several may be."}
        item: {$ref: "#/components/schemas/Item"}
        queued: {$ref: "#/components/schemas/QueuedWrite"}
    Claim:
      type: object
      description: One device's word on a record's status.
      required: [status, by, age_ms]
      properties:
        status: {type: string, description: "One of its kind's, or unknown if the record cannot be read and has no follow-up that says."}
        by: *text
        age_ms: *count
        age_at_least: *flag
        age_guessed: *flag
        before_edit: {type: boolean, description: The record may have an edit that its writer had not seen.}
        revoked: {type: boolean, description: The item that says so is flagged as revoked.}
        waiting: {type: boolean, description: It is in this device's outbox.}
    Board:
      type: object
      required: [kinds, counts, records, missing, broken, disputed, unplaced, behind]
      properties:
        kinds:
          type: array
          items:
            type: object
            properties:
              name: *text
              statuses: {type: array, items: *text}
              open: {type: integer, description: So many of the first statuses leave something to do.}
              triages: {type: array, items: *text}
        counts:
          type: array
          items: {type: object, properties: {kind: *text, sector: *text, status: *text, records: *count, people: *count, before_edit: *count,
            uncounted: {type: integer, description: "Victims' records that cannot be read, are deleted or have a displaced version. They may be about more people than are counted."}}}
        records:
          type: array
          items:
            type: object
            description: It has an item, or is queued on this device.
            required: [kind, id, owner, name, place, usng, fields, present, disputes, furthest, saw, heard, open]
            properties:
              kind: *text
              id: *text
              owner: *text
              name: *text
              place: *place
              usng: *text
              fields: {type: object, nullable: true, properties: {status: *text, sector: *text, people: *count, triage: *text, note: *text}}
              problem: {type: object, description: "Why it has no fields, or no status. With the reason deleted, only follow-ups are left of it, and item is what stands in its place. With displaced, such a version may be another record.", properties: {reason: *text, detail: *text}}
              present: {$ref: "#/components/schemas/Claim"}
              disputes: {type: array, description: "They say that it is further on, and nobody has knowingly taken them back.", items: {$ref: "#/components/schemas/Claim"}}
              after: {type: integer, description: "Versions up to this one were other records of its name. A follow-up about one of those does not count for it."}
              about: {type: integer, description: "If it is deleted, what a follow-up to it gives as about=."}
              furthest: {type: string, description: "The furthest status of those. Whoever has seen them gives it as over= in a follow-up's type."}
              saw: {type: string, description: "Names the follow-ups that give a status, parted by dots, and says if the body was out of reach. Whoever has seen them gives it as saw= in a follow-up's type. If that is too long, leave off the last names."}
              waiting: {type: boolean, description: "It, a follow-up with a status, or the deletion of one is in this device's outbox."}
              outdated: {type: boolean, description: "The catalog is below the floor of a follow-up with a status. A status that would leave nothing to do is then unknown."}
              heard:
                type: array
                description: The follow-ups with a status that the catalog has under this name, deleted ones too. Keep their floors.
                items: {type: object, properties: {owner: *text, name: *text, version: {$ref: "#/components/schemas/Version"}}}
              open: {type: boolean, description: "There is still something to do, or that is not known."}
              item: {$ref: "#/components/schemas/Item"}
              queued: {$ref: "#/components/schemas/QueuedWrite"}
        ended: {type: array, description: "The deleted records that have left the board, in the same form. One comes back if you send the floor of a follow-up that its heard lacks.", items: {type: object}}
        missing: {type: integer, description: The records that could not be reached.}
        broken: {type: integer, description: Those whose bodies are no records.}
        disputed: *count
        unplaced: {type: integer, description: "With near, the records that were left out only for having no place."}
        behind: *flag
        other_sites: *otherSites
    Listing:
      type: object
      required: [items, unplaced, behind, cursor]
      properties:
        items: &items {type: array, items: {$ref: "#/components/schemas/Item"}}
        unplaced: &unplaced {type: integer, description: "With near, the items that were left out only for having no place."}
        unsearched: {type: integer, description: "With text, the items up to the end of this page whose bodies could not be searched. Images do not count."}
        follow_ups: {<<: *follow_ups, description: "With name, if that has no entry: the follow-ups that have come ahead of it."}
        unknown_owner: {type: boolean, description: "No device of the owner's name has been heard of, so it may be mistyped."}
        next: {type: string, description: Absent on the last page.}
        behind: {type: boolean, description: "The catalog is known to lack news, or has not been compared with another."}
        other_sites: *otherSites
        tip: {type: integer, format: int64, description: "With name, for an own item: what a write would go over, which may still wait. It is for Cairn-Sent-Over, and no floor or If-Match."}
        tip_ms: {type: integer, format: int64, deprecated: true, description: "Always 1. A write's Cairn-Tip-Ms is ignored."}
        key_prefix: {type: string, description: "A key that begins with this tells a replacement that the write was not first sent to the lost device."}
        unconfirmed:
          type: object
          description: "With unconfirmed: that write, if it is signed and no second device is known to have it."
          required: [version, sha256]
          properties:
            version: {type: integer, format: int64}
            sha256: {type: string, description: "Of its body, in hex."}
            delete: {type: boolean}
        cursor: {type: string, description: "For watch. Every page repeats the first one's, so there is no gap."}
    Crew:
      type: object
      required: [members, by]
      properties:
        members:
          type: array
          description: Empty until somebody has said who is going.
          items:
            type: object
            required: [name, state]
            properties: &member
              name: *text
              state:
                type: string
                enum: [here, silent, unknown]
                description: It has answered within 3 s; it has not; or no such device has been heard of.
        by: {type: string, description: The device that was told.}
    Readiness:
      type: object
      required: [items, bytes, held_items, held_bytes, group_items, group_bytes, unplaced, behind, ready, crew, missing]
      properties: &readiness
        retired: {type: boolean, description: "The office may have retired more of the selection, which is not counted."}
        items: *count
        bytes: *count
        held_items: {type: integer, description: On this device.}
        held_bytes: *count
        group_items: {type: integer, description: On this device or a member of its crew that is here.}
        group_bytes: *count
        behind: {type: boolean, description: The catalog may lack some.}
        unplaced: *unplaced
        other_sites: *otherSites
        ready: {type: boolean, description: "There are items, the crew has all, and it is behind at most for want of a link to the base."}
        crew:
          type: array
          description: Empty without a crew, and for a keep of this device alone.
          items: {type: object, required: [name, state, held_items], properties: {<<: *member, held_items: *count}}
        missing: {<<: *items, maxItems: 10, description: "Some that the crew lacks, the nearest first."}
        incident:
          type: object
          description: Only from /v1/ready. The whole incident, whatever the selection, by what the members that are here have lately told.
          required: [items, bytes, group_items, group_bytes, behind]
          properties:
            items: *count
            bytes: *count
            group_items: *count
            group_bytes: *count
            behind: {type: boolean, description: The catalog may lack some.}
    Plan:
      type: object
      required: [id, prefix, owner, near, within_m, group, by, items, bytes, held_items, held_bytes, group_items, group_bytes, unplaced, behind, ready, crew, missing]
      properties:
        <<: *readiness
        id: *text
        prefix: *text
        owner: *text
        near: *place
        within_m: *number
        group: {type: boolean, description: The whole crew follows it.}
        by: {type: string, description: The device that was told.}
        expires_ms: {type: integer, format: int64, description: The time that a forecast has left.}
    Keeps:
      type: object
      required: [keeps]
      properties:
        keeps: &plans {type: array, items: {$ref: "#/components/schemas/Plan"}}
    Forecasts:
      type: object
      required: [next]
      properties: {next: *plans}
    Copies:
      type: object
      required: [used_bytes, copies]
      properties:
        used_bytes: *count
        copies:
          type: array
          items:
            type: object
            required: [owner, name, version, bytes, backup]
            properties: {owner: *text, name: *text, version: *v, bytes: *count, backup: *flag}
    QueuedWrite:
      type: object
      required: [id, owner, name, bytes, type, place, urgent, delete, idempotency_key, age_ms, state, reason, detail]
      properties:
        id: *count
        owner: *text
        name: *text
        bytes: *count
        type: *text
        place: *place
        urgent: *flag
        delete: *flag
        idempotency_key: *text
        age_ms: *count
        age_at_least: *flag
        age_guessed: *flag
        extent: *extent
        same_as: *same_as
        follow_ups: *follow_ups
        bearing: *bearing
        may_be_saved: {type: boolean, description: "It may have left this device, so others may read it even if it is removed."}
        conditional: {type: boolean, description: "It may yet be refused, for a condition other than seen or as a repeat."}
        over_seen: {type: boolean, description: "It has seen or wrote, so an edit that turns up can get it refused."}
        dropped_may_be_saved: {type: boolean, description: The same of a waiting write that this deletion undoes.}
        follows_queued: {type: boolean, description: "It is a follow-up to a write that waited, and falls with that."}
        state: {type: string, enum: [waiting, refused, discarded]}
        reason: {type: string, description: How its last try ended.}
        detail: *text
    Outbox:
      type: object
      required: [writes]
      properties:
        writes: {type: array, items: {$ref: "#/components/schemas/QueuedWrite"}}
    Imported:
      type: object
      required: [fresh, known, refused, reasons]
      properties: {fresh: *count, news: {type: integer, description: "Of the fresh ones, those that the device had not even listed."}, known: *count, refused: *count, reasons: &texts {type: array, items: *text}, revoked: *texts}
    Restored:
      type: object
      required: [fresh, known, refused, reasons, without_backup, incident_key]
      properties:
        fresh: *count
        news: *count
        known: *count
        refused: *count
        reasons: *texts
        without_backup: {type: integer, description: This device's own current versions that no second device holds yet. Send an export without versions to ask again.}
        incident_key: {type: string, description: "The incident's public key in base64, which tells its versions from another's."}
    Retirement:
      type: object
      description: The latest order, the retired versions that the device still lists, and those that stay pinned until two bases answer.
      required: [order, kept, unconfirmed]
      properties: {order: *count, kept: *count, unconfirmed: *count}
    Handover:
      type: object
      required: [safe, items, left, bytes_left, outsiders, missing, queued, refused, leaving, full]
      properties:
        safe: {type: boolean, description: "Devices that stay have just shown that they keep all that is here, and the outbox is empty."}
        items: *count
        left: *count
        bytes_left: *count
        outsiders: *count
        missing: {type: array, items: *text, description: OWNER/NAME of the first few that are left.}
        queued: {type: integer, description: "Of those left, the writes that wait in the outbox."}
        refused: {type: integer, description: "Of those left, the refused writes that the outbox keeps."}
        unreadable: {type: integer, description: "Of those left, the bodies that the disk fails to read."}
        doubted: {type: integer, description: "Of those left, the versions that may be outdated, since the device lacks news."}
        leaving: {type: integer, description: "Devices in reach that do not count, since they hand over too, are low or have no sound disk."}
        full: {type: integer, description: Devices in reach that have no room for the copies.}
    Neighbour:
      type: object
      required: [name, member, age_ms, quality, one_way, up_share, lasts, place, movement]
      properties:
        name: *text
        member: *flag
        age_ms: *count
        quality: {type: number, description: The chance that a frame gets across.}
        one_way: {type: boolean, description: The neighbour does not hear this device.}
        up_share: *number
        lasts: {type: number, description: The chance that the link holds for five more minutes.}
        place: *place
        movement:
          type: object
          nullable: true
          required: [distance_m, relative_speed_m_s, spatial_dependence]
          properties: {distance_m: *number, relative_speed_m_s: *number, spatial_dependence: *number}
    Status:
      type: object
      required:
        [device, incident, incident_id, policy, place, hearing, group, neighbours, links, base, devices, level, behind, storage, bits_per_s, airtime, counters, battery, at_risk, risks, unsettled, revoked, displaced]
      properties:
        device: *text
        incident: *text
        incident_id: *text
        policy: *text
        place: *place
        hearing: {type: string, enum: [neighbours, one-way, wrong-key, nothing, no-radio]}
        group: *texts
        neighbours: {type: array, items: {$ref: "#/components/schemas/Neighbour"}}
        links:
          type: array
          description: Links over IP to other sites.
          items:
            type: object
            required: [device, address, dialled, up, for_ms, bits_per_s, round_trip_ms, behind_ms, news_to_come, news_to_send, wanted_here, wanted_there, received_bytes, sent_bytes]
            properties:
              device: {type: string, description: Empty until it has first answered.}
              address: {type: string, description: "As it is dialled, or whence it came."}
              dialled: {type: boolean, description: By this device.}
              lan: {type: boolean, description: One end has found the other on its LAN.}
              up: *flag
              problem: {type: string, description: Why it is not up.}
              for_ms: {type: integer, format: int64, description: "That it has been up, or down since it last was."}
              bits_per_s: {type: integer, description: "Its limit, or 0."}
              round_trip_ms: *count
              behind_ms: {type: integer, format: int64, description: How long the far end may have had an edit that has not arrived here; 0 if it keeps up.}
              news_to_come: *count
              news_to_send: *count
              wanted_here: {type: integer, description: Bodies that this device has asked for.}
              wanted_there: *count
              received_bytes: {type: integer, format: int64, description: "On this connection, with all headers."}
              sent_bytes: *count
        base:
          type: object
          nullable: true
          description: Null unless the device fetches everything over its links.
          required: [lacking]
          properties: {lacking: *count}
        lan:
          type: object
          description: Only with --lan.
          required: [interface, addresses, is_base, serves]
          properties:
            interface: *text
            addresses: *texts
            is_base: {type: boolean, description: "It announces itself, and takes links."}
            serves: {type: integer, description: Devices that are linked to it.}
            base: {type: string, description: The base that it is linked to.}
            problem: {type: string, description: Why there is none.}
        devices:
          type: array
          description: Every other device that has been heard of or owns an item.
          items:
            type: object
            required: [name, heard_ms]
            properties:
              name: *text
              heard_ms: {type: integer, format: int64, nullable: true, description: Since it was last heard of; null if not since this one started.}
              place: {$ref: "#/components/schemas/Place"}
              place_age_ms: {type: integer, format: int64, description: Since it had that position.}
              place_age_at_least: {type: boolean, description: "That was heard before this device started, so it may be older."}
              battery_percent: {type: integer, description: When it was last heard of.}
              battery_low: {type: boolean}
        strangers: {type: integer, description: "Devices heard in the last minute whose frames the incident's key does not open."}
        level: {type: boolean, description: The catalog has been levelled with a neighbour's since the start.}
        behind: *flag
        storage:
          type: object
          required: [items, copies, backups, queued, used_bytes, budget_bytes]
          properties: {items: *count, copies: *count, backups: *count, queued: *count, used_bytes: *count, budget_bytes: *count}
        bits_per_s: {type: integer, description: "The channel's rate, as measured or else as configured."}
        airtime: {type: object, description: "Seconds sent, by purpose.", additionalProperties: *number}
        counters: {type: object, additionalProperties: *count}
        battery:
          type: object
          nullable: true
          required: [percent, left_ms, charging, low]
          properties:
            percent: {type: integer, nullable: true}
            left_ms: {type: integer, format: int64, nullable: true}
            charging: *flag
            low: {type: boolean, description: "The device hands over, and takes backups only if no other will."}
        at_risk:
          type: object
          description: The most that would be lost now. Copies that no holder knows of may save some.
          required: [device, group]
          properties:
            device: {type: object, description: With this device., required: [items, bytes], properties: {items: *count, bytes: *count}}
            group: {type: object, description: "With its whole group, of the items that those own.", required: [items, bytes], properties: {items: *count, bytes: *count}}
        risks: *texts
        unsettled: {type: array, items: *text, description: "This device's items that have a write under way, which may yet land above what a read gives."}
        revoked:
          type: array
          description: Names whose keys are revoked, up to a generation.
          items: {type: object, required: [device, generation], properties: {device: *text, generation: *count}}
        retirement: {$ref: "#/components/schemas/Retirement"}
        at_rest:
          type: object
          description: On a base, the versions that handhelds have left to it and the other base, how many of them its disk has yet to read back since the start, and how lately it has found the rest sound.
          required: [versions, bytes, unread, read_within_ms]
          properties: {versions: *count, bytes: *count, unread: *count, read_within_ms: *count}
        releases:
          type: object
          description: The releases of Cairn on this device and on those heard of in the last 10 minutes.
          required: [own, latest, behind]
          properties: {own: *count, latest: *count, behind: {type: array, items: *text, description: The devices that run an earlier one than the latest.}}
        displaced: *items
