package api

import (
	"cmp"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/item"
)

// isOverruled reports whether an item is a TAK event that has been edited or deleted since, in another item. It orders them as package tak does for its clients.
func (s *Server) isOverruled(l core.Listed) bool {
	at, isEvent := schema.EventTime(item.MediaType(l.Type))
	forAll := schema.EventForAll(l.Name)
	return isEvent && len(s.listAll(core.Selection{Prefix: forAll}, "", func(other core.Listed) bool {
		otherAt, _ := schema.EventTime(item.MediaType(other.Type))
		return (other.Name == l.Name || other.Name == forAll) && cmp.Or(cmp.Compare(otherAt, at), cmp.Compare(other.Owner, l.Owner), cmp.Compare(other.Name, l.Name)) > 0
	}).Items) > 0
}
