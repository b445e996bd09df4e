package api

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/item"
)

var unreachableDetails = map[string]string{
	core.NoHolder:    "No device in reach answered with a copy.",
	core.ChannelBusy: "A copy may be in reach, but the radio could not carry it in time.",
	core.OnlyOlder:   "Only an older version is in reach; older=ok accepts this device's, unless it is below the floor.",
	core.UnknownItem: "No such item is known here; it may exist beyond this island.",
	core.CatchingUp:  "This device's catalog is not level with its neighbours' yet; try again, with a floor such as min=0 if it is alone.",
}

func (s *Server) read(w http.ResponseWriter, r request) error {
	read, cached, err := s.parseRead(r)
	if err != nil {
		return err
	}
	if !s.reads.take() {
		return unreachable(w, core.ChannelBusy, 0, "Too many reads are already waiting on this device.")
	}
	defer s.reads.free()
	result, err := s.device.Read(r.Context(), read)
	if err != nil {
		return unreachable(w, core.CatchingUp, 0, "This device is stopping.")
	}
	if result.Sealed == nil {
		return unreachable(w, result.Reason, result.RetryAfter, s.withCause(unreachableDetails[result.Reason]))
	}
	sealed, header := result.Sealed, w.Header()
	describeCommit(header, &sealed.Commit)
	header.Set(schema.HeaderAge, strconv.FormatInt(result.Age.Milliseconds(), 10))
	header.Set(schema.HeaderChecked, strconv.FormatInt(result.Checked.Milliseconds(), 10))
	if result.SupersededBy != 0 {
		header.Set(schema.HeaderSupersededBy, formatVersion(result.SupersededBy))
	}
	switch {
	case sealed.Deleted:
		return refuse(http.StatusGone, schema.Deleted, "Its owner deleted this item.")
	case slices.Contains(cached, sealed.Version) || r.Header.Get("If-None-Match") == "*":
		w.WriteHeader(http.StatusNotModified)
	default:
		writeBody(w, sealed.Type, sealed.Body)
	}
	return nil
}

// parseRead also returns the versions that the client says it has.
func (s *Server) parseRead(r request) (read core.ReadRequest, cached []item.Version, err error) {
	if read.Owner, read.Name, err = s.itemOf(r); err != nil {
		return read, nil, err
	}
	if read.Wait, err = r.wait(); err != nil {
		return read, nil, err
	}
	if read.OlderOK, err = r.option("older", "ok"); err != nil {
		return read, nil, err
	}
	for _, text := range r.query["min"] {
		floor, err := parseVersion("min", text)
		if err != nil {
			return read, nil, err
		}
		read.Min, read.HasFloor = max(read.Min, floor), true
	}
	if tags := strings.Join(r.Header.Values("If-None-Match"), ","); tags != "" && tags != "*" {
		for tag := range strings.SplitSeq(tags, ",") {
			floor, err := parseTag("If-None-Match", tag)
			if err != nil {
				return read, nil, err
			}
			read.Min, read.HasFloor = max(read.Min, floor), true
			cached = append(cached, floor)
		}
	}
	return read, cached, nil
}

func unreachable(w http.ResponseWriter, reason string, retryAfter time.Duration, detail string) error {
	seconds := max(1, (retryAfter+time.Second-1)/time.Second)
	w.Header().Set("Retry-After", strconv.Itoa(int(seconds)))
	return refuse(http.StatusServiceUnavailable, schema.Unreachable, "%s", detail).because(reason)
}

func describeVersion(header http.Header, owner string, version item.Version) {
	text := formatVersion(version)
	header.Set(schema.HeaderOwner, owner)
	header.Set(schema.HeaderVersion, text)
	header.Set("Etag", `"`+text+`"`)
}

func describeCommit(header http.Header, commit *item.Commit) {
	describeVersion(header, commit.Owner, commit.Version)
	if commit.Place.Known {
		header.Set(schema.HeaderPlace, placeJSON(commit.Place).String())
	}
}
