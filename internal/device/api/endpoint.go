package api

import (
	"cmp"
	"maps"
	"net/url"
	"slices"
	"strings"
)

// repeatable are the only query parameters that may come more than once.
var repeatable = []string{"min", "to", "member", "seen", "wrote", "owners"}

// endpoint is one method of one route.
type endpoint struct {
	params []string
	handle handler
}

// takes returns an endpoint with these query parameters, separated by spaces.
func takes(params string, handle handler) endpoint { return endpoint{strings.Fields(params), handle} }

// parse refuses what the handler would ignore, since the answer would then be to another question.
func (e endpoint) parse(rawQuery string) (url.Values, error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, badRequest("The query is malformed: %v.", err)
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if !slices.Contains(e.params, name) {
			return nil, badRequest("This request has no parameter %q; it takes %s.", name, cmp.Or(strings.Join(e.params, ", "), "none"))
		}
		if len(query[name]) > 1 && !slices.Contains(repeatable, name) {
			return nil, badRequest("%s can be given only once.", name)
		}
	}
	return query, nil
}
