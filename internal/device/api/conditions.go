package api

import (
	"net/http"
	"slices"
	"strings"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// tags is the content of If-Match or If-None-Match.
type tags struct {
	sent, any    bool
	strong, weak []item.Version
}

func (t tags) match(version item.Version) bool { return t.any || slices.Contains(t.strong, version) }

// parseTags takes versions with or without their quotes.
func parseTags(header http.Header, name string) (t tags, _ error) {
	text := strings.Join(header.Values(name), ",")
	if t.sent, t.any = header.Values(name) != nil, text == "*"; t.any {
		return t, nil
	}
	for tag := range strings.SplitSeq(text, ",") {
		tag, weak := strings.CutPrefix(strings.TrimSpace(tag), "W/")
		if tag == "" {
			continue
		}
		version, err := parseVersion(name, strings.Trim(tag, `"`))
		switch {
		case err != nil:
			return t, err
		case weak:
			t.weak = append(t.weak, version)
		default:
			t.strong = append(t.strong, version)
		}
	}
	return t, nil
}

func parseConditions(header http.Header, write *core.WriteRequest) error {
	match, err := parseTags(header, "If-Match")
	if err != nil {
		return err
	}
	none, err := parseTags(header, "If-None-Match")
	if err != nil || none.sent && (!none.any || match.sent) {
		return badRequest("A write takes If-None-Match only as *, and not together with If-Match.")
	}
	if write.After, err = keyIn(header, schema.HeaderAfter); err != nil {
		return err
	}
	if write.After != "" && (match.sent || none.sent) {
		return badRequest("%s takes the place of If-Match and If-None-Match.", schema.HeaderAfter)
	}
	write.IfAbsent, write.IfPresent = none.any, match.any
	for _, version := range match.strong {
		if write.IfMatch == 0 {
			write.IfMatch = version
		} else {
			write.OrMatch = append(write.OrMatch, version)
		}
	}
	if match.sent && !match.any && write.IfMatch == 0 {
		return refuse(http.StatusPreconditionFailed, schema.ConditionFailed,
			`If-Match names no version: a weak tag (W/) never matches, and neither does 0. If-None-Match: * asks for a new item.`)
	}
	return nil
}

// parseSeen takes a condition that is in the query, since a release that does not know it would ignore a header.
func parseSeen(r request) (*writing.Seen, error) {
	onlyNow, err := r.option("now", "ok")
	if err != nil || !r.query.Has("seen") && !r.query.Has("wrote") {
		return nil, err
	}
	seen := &writing.Seen{Keys: r.query["wrote"], OnlyNow: onlyNow}
	for _, text := range r.query["seen"] {
		version, err := parseVersion("seen", text)
		if err != nil {
			return nil, err
		}
		seen.Versions = append(seen.Versions, version)
	}
	return seen, nil
}
