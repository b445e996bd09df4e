package schema

import (
	"fmt"
	"net/url"
	"strconv"
)

// HeaderSeen is a condition: the item has nothing later than what a Seen names.
const HeaderSeen = "Cairn-Seen"

// Seen is what a write's user has been shown of its item, or has written.
type Seen struct {
	Versions []uint64 // one that was seen, and the one that it only repeats, if any
	Keys     []string // of the user's own writes whose versions are not known, such as queued ones
}

// String gives the form of a URL's query, since a key may hold any separator.
func (s Seen) String() string {
	fields := url.Values{"key": s.Keys, "version": {"0"}} // so it is never empty
	for n, version := range s.Versions {
		fields["version"] = append(fields["version"][:n], strconv.FormatUint(version, 10))
	}
	return fields.Encode()
}

// ParseSeen undoes Seen.String.
func ParseSeen(text string) (s Seen, _ error) {
	bad := fmt.Errorf("%s must be like version=12&key=abc, with any number of each", HeaderSeen)
	fields, err := url.ParseQuery(text)
	s.Keys = fields["key"]
	for _, number := range fields["version"] {
		version, err := strconv.ParseUint(number, 10, 53)
		if err != nil {
			return s, bad
		}
		s.Versions = append(s.Versions, version)
	}
	delete(fields, "key")
	if delete(fields, "version"); err != nil || len(fields) > 0 {
		return s, bad
	}
	return s, nil
}
