package api

import (
	"cmp"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/item"
)

// isOverruled reports whether an item is a TAK event that another device has edited or deleted since. It orders them as package tak does for its clients.
func (s *Server) isOverruled(l core.Listed) bool {
	at, isEvent := schema.EventTime(item.MediaType(l.Type))
	return isEvent && len(s.listAll(core.Selection{Prefix: l.Name}, "", func(other core.Listed) bool {
		otherAt, _ := schema.EventTime(item.MediaType(other.Type))
		return other.Name == l.Name && cmp.Or(cmp.Compare(otherAt, at), cmp.Compare(other.Owner, l.Owner)) > 0
	}).Items) > 0
}
