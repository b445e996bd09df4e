package api

import (
	"cmp"
	"net/http"
	"strconv"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

func tooManyReads(w http.ResponseWriter, _ request) error {
	return unreachable(w, core.ChannelBusy, 0, "Too many reads are already waiting on this device.")
}

var unreachableDetails = map[string]string{
	core.NoHolder:    "No device in reach answered with a copy.",
	core.ChannelBusy: "A copy may be in reach, but the radio could not carry it in time.",
	core.OnlyOlder:   "Only an older version is in reach; older=ok accepts this device's, unless it is below the floor.",
	core.NoRoom:      "Backups and displaced versions leave this device no room to fetch it; read it on another, or raise --copy-budget.",
	core.UnknownItem: "No such item is known here; it may exist beyond this island.",
	core.Archived:    "If there is such an item, the office has retired it. The bases keep it, and none has answered; read it there, or where a link works.",
	core.CatchingUp:  "This device's catalog is not level with its neighbours' yet; try again, with a floor such as min=0 if it is alone.",
}

func (s *Server) read(w http.ResponseWriter, r request) error {
	read, cached, err := s.parseRead(r)
	if err != nil {
		return err
	}
	wanted, err := parseTags(r.Header, "If-Match")
	if err != nil {
		return err
	}
	preview, err := r.option("preview", "ok")
	if err != nil {
		return err
	}
	a := &asked{r.Method == http.MethodHead, preview, wanted, cached, r.Header.Get("Range"), r.Header.Get("If-Range")}
	if read.WhileMoving = !r.query.Has("wait"); !a.isPlain() {
		read.Span = a
	}
	// However many wait for the radio, what is on this device can still be read.
	mayWait := s.waits.take()
	if !mayWait {
		read.Wait = 0
	}
	result, err := s.readAnySpelling(w, r, read)
	if mayWait {
		s.waits.free() // now, since its client may be slow to take the body
	} else if result.Sealed == nil {
		return tooManyReads(w, r)
	}
	if err != nil {
		return unreachable(w, core.CatchingUp, 0, "This device is stopping.")
	}
	if result.Moving {
		w.Header().Set(schema.HeaderMoving, "true")
	}
	if result.Reason == core.NoRoom && result.Detail != "" && a.ranges != "" && (a.wanted.sent || a.ifSame != "") {
		result.Detail += " A range with a version as its condition may need the whole body; give If-Range the " + schema.HeaderBodyTag + " of a HEAD instead."
	}
	if result.Sealed == nil {
		return unreachable(w, result.Reason, result.RetryAfter, cmp.Or(result.Detail, s.withCause(unreachableDetails[result.Reason])))
	}
	if result.Recycle != nil {
		defer result.Recycle()
	}
	if result.Taken != nil {
		defer result.Taken()
	}
	sealed, header := result.Sealed, w.Header()
	describeCommit(header, &sealed.Commit)
	s.threads().describe(header, &sealed.Commit)
	header.Set(schema.HeaderAge, strconv.FormatInt(result.Age.Milliseconds(), 10))
	header.Set(schema.HeaderChecked, strconv.FormatInt(result.Checked.Milliseconds(), 10))
	if result.AgeAtLeast {
		header.Set(schema.HeaderAgeAtLeast, "true")
	}
	if result.AgeGuessed {
		header.Set(schema.HeaderAgeGuessed, "true")
	}
	if result.CheckedAtLeast {
		header.Set(schema.HeaderCheckedAtLeast, "true")
	}
	if result.Joining {
		header.Set(schema.HeaderJoining, "true")
	}
	if result.Revoked {
		header.Set(schema.HeaderRevoked, "true")
	}
	if result.Displaced != 0 {
		header.Set(schema.HeaderDisplaced, formatVersion(result.Displaced))
	}
	if result.Conflict {
		header.Set(schema.HeaderConflict, "true")
	}
	if result.SupersededBy != 0 {
		header.Set(schema.HeaderSupersededBy, formatVersion(result.SupersededBy))
	}
	switch {
	case sealed.Deleted:
		return refuse(http.StatusGone, schema.Deleted, "Its owner deleted this item.")
	case wanted.sent && !wanted.match(sealed.Version):
		return refuse(http.StatusPreconditionFailed, schema.ConditionFailed, "The version here is %d, which If-Match does not name.", sealed.Version)
	case cached.match(sealed.Version):
		w.WriteHeader(http.StatusNotModified)
	default:
		return s.sendVersion(w, r, a, sealed)
	}
	return nil
}

// readAnySpelling looks for the name again if it was unknown, since news may have come during the wait.
func (s *Server) readAnySpelling(w http.ResponseWriter, r request, read core.ReadRequest) (core.ReadResult, error) {
	began := time.Now()
	if s.awaitSpellings(r, read.Owner, read.Name, read.Wait/2) {
		read.Owner, read.Name = s.nameAtFloor(w, read.Owner, read.Name, read.Min)
	}
	result, err := s.device.Read(r.Context(), read)
	if result.Reason != core.UnknownItem {
		return result, err
	}
	again := read
	if again.Owner, again.Name = s.nameAtFloor(w, read.Owner, read.Name, read.Min); again == read {
		return result, err
	}
	again.Wait = max(read.Wait-time.Since(began), 0)
	return s.device.Read(r.Context(), again)
}

// parseRead also returns the versions that the client says it has.
func (s *Server) parseRead(r request) (read core.ReadRequest, cached tags, err error) {
	if read.Owner, read.Name, err = s.itemOf(r); err != nil {
		return read, cached, err
	}
	if read.Wait, err = r.wait(); err != nil {
		return read, cached, err
	}
	if read.OlderOK, err = r.option("older", "ok"); err != nil {
		return read, cached, err
	}
	for _, text := range r.query["min"] {
		floor, err := parseVersion("min", text)
		if err != nil {
			return read, cached, err
		}
		read.Min, read.HasFloor = max(read.Min, floor), true
	}
	if cached, err = parseTags(r.Header, "If-None-Match"); err != nil {
		return read, cached, err
	}
	cached.strong = append(cached.strong, cached.weak...)
	for _, floor := range cached.strong {
		read.Min, read.HasFloor = max(read.Min, floor), true
	}
	return read, cached, nil
}

func unreachable(w http.ResponseWriter, reason string, retryAfter time.Duration, detail string) error {
	seconds := max(1, (retryAfter+time.Second-1)/time.Second)
	w.Header().Set("Retry-After", strconv.Itoa(int(seconds)))
	return refuse(http.StatusServiceUnavailable, schema.Unreachable, "%s", detail).because(reason)
}

func describeVersion(header http.Header, owner string, version item.Version) {
	header.Set(schema.HeaderOwner, owner)
	header.Set(schema.HeaderVersion, formatVersion(version))
	header.Set("Etag", entityTag(version))
}

func describeCommit(header http.Header, commit *item.Commit) {
	describeVersion(header, commit.Owner, commit.Version)
	if item.IsUrgent(commit.Type) {
		header.Set(schema.HeaderUrgent, "true")
	}
	describePlace(header, commit.Place)
	describeSameAs(header, commit.Type)
}
