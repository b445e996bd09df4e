package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// refusal is an error that knows its answer.
type refusal struct {
	status int
	body   schema.Error
}

func (r *refusal) Error() string { return r.body.Detail }

func (r *refusal) because(reason string) *refusal {
	r.body.Reason = reason
	return r
}

func refuse(status int, kind, detail string, args ...any) *refusal {
	return &refusal{status, schema.Error{Error: kind, Detail: fmt.Sprintf(detail, args...)}}
}

func badRequest(detail string, args ...any) *refusal {
	return refuse(http.StatusBadRequest, schema.BadRequest, detail, args...)
}

func notFound(detail string, args ...any) error {
	return refuse(http.StatusNotFound, schema.NotFound, detail, args...)
}

func diskFull(err error) error {
	return refuse(http.StatusInsufficientStorage, schema.DiskFull, "Nothing changed: %v.", err)
}

func busy(w http.ResponseWriter, detail string, args ...any) error {
	w.Header().Set("Retry-After", "1")
	return refuse(http.StatusTooManyRequests, schema.Busy, detail, args...)
}

func writeError(w http.ResponseWriter, err error) {
	r, ok := errors.AsType[*refusal](err)
	if !ok {
		r = refuse(http.StatusInternalServerError, schema.Internal, "The device failed: %v.", err)
	}
	_ = writeJSON(w, r.status, r.body) // an Error always encodes
}

// Failures to write are ignored throughout: they mean that the client has gone.

func writeJSON(w http.ResponseWriter, status int, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(text)+1))
	w.WriteHeader(status)
	w.Write(append(text, '\n'))
	return nil
}

func writeBody(w http.ResponseWriter, storedType string, body []byte) {
	w.Header().Set("Content-Type", cmp.Or(item.MediaType(storedType), "application/octet-stream"))
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.Write(body)
}

// each converts a slice, and gives an empty one for nil so that JSON has [] and not null.
func each[From, To any](from []From, convert func(From) To) []To {
	to := make([]To, len(from))
	for i, value := range from {
		to[i] = convert(value)
	}
	return to
}

func placeJSON(place item.Place) *schema.Place {
	if !place.Known {
		return nil
	}
	lat, lon := place.Degrees()
	return &schema.Place{Lat: lat, Lon: lon}
}

func itemJSON(l core.Listed) schema.Item {
	held, reach := l.Held == l.Version && !l.Deleted, schema.OutOfReach
	if held || l.Deleted { // a deletion is all in the catalog
		reach = schema.ReachDevice
	} else if l.InGroup {
		reach = schema.ReachGroup
	}
	return schema.Item{
		Owner: l.Owner, Name: l.Name, Version: uint64(l.Version), Bytes: l.Bytes, Type: item.MediaType(l.Type), Place: placeJSON(l.Place),
		AgeMs: l.Age.Milliseconds(), AgeAtLeast: l.AgeAtLeast, AgeGuessed: l.AgeGuessed, AgeGuess: int64(l.Guess), CheckedMs: l.Checked.Milliseconds(), CheckedAtLeast: l.CheckedAtLeast,
		Extent: extentJSON(l.Place), SameAs: sameAsJSON(l.Type), EarlierGuess: earlierGuess(l.Type), SinceAboutMs: sinceAboutMs(l.Type),
		Displaced: l.Displaced != 0, DisplacedVersion: uint64(l.Displaced), Conflict: l.Conflict,
		Urgent: item.IsUrgent(l.Type), Reach: reach, Held: held, HeldVersion: uint64(l.Held), Deleted: l.Deleted, Revoked: l.Revoked, OneHolder: l.OneHolder,
	}
}
