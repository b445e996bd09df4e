package api

import (
	"strconv"
	"strings"
	"time"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/geo/usng"
	"example.com/cairn/internal/model/item"
)

const me = "me"

// itemOf returns the owner and name in a request's path.
func (s *Server) itemOf(r request) (owner, name string, err error) {
	owner, name, _ = strings.Cut(r.rest, "/")
	owner = s.resolve(owner)
	if err = item.CheckOwner(owner); err == nil {
		err = item.CheckName(name)
	}
	if err != nil {
		return "", "", badRequest("An item is OWNER/NAME, but %v.", err)
	}
	return owner, name, nil
}

func (s *Server) resolve(owner string) string {
	if owner == me {
		return s.device.Identity().Device
	}
	return owner
}

// filter returns the prefix and owner that a request narrows itself to.
func (s *Server) filter(r request) (prefix, owner string) {
	return r.query.Get("prefix"), s.resolve(r.query.Get("owner"))
}

func (r request) wait() (time.Duration, error) {
	if !r.query.Has("wait") {
		return schema.DefaultWait, nil
	}
	wait, err := time.ParseDuration(r.query.Get("wait"))
	if err != nil || wait < 0 || wait > schema.MaxWait {
		return 0, badRequest("wait must be a time from 0 to %v, such as 500ms or 2s.", schema.MaxWait)
	}
	return wait, nil
}

// option reports whether the query has name=value, the only value that it takes.
func (r request) option(name, value string) (bool, error) {
	if r.query.Has(name) && r.query.Get(name) != value {
		return false, badRequest("%s can only be %s=%s.", name, name, value)
	}
	return r.query.Has(name), nil
}

// flag returns a parameter that is true or false, and false if it is absent.
func (r request) flag(name string) (bool, error) {
	on, err := strconv.ParseBool(r.query.Get(name))
	if err != nil && r.query.Has(name) {
		return false, badRequest("%s must be true or false.", name)
	}
	return on, nil
}

func parseVersion(what, text string) (item.Version, error) {
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil || item.Version(version) > item.MaxVersion {
		return 0, badRequest("%s must be a version, which is a whole number below 2^53.", what)
	}
	return item.Version(version), nil
}

func parsePlace(what, text string) (item.Place, error) {
	place, err := usng.ParsePlace(text)
	if err != nil {
		return item.Place{}, badRequest("%s %v.", what, err)
	}
	return item.PlaceAt(place.Lat, place.Lon), nil
}

func formatVersion(version item.Version) string { return strconv.FormatUint(uint64(version), 10) }
