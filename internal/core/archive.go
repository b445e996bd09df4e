package core

import (
	"time"

	"example.com/cairn/internal/store"
)

const (
	// ArchiveBudgetBytes is the copy budget from which a device counts as an archive, as in a vehicle.
	ArchiveBudgetBytes = 1_000_000_000
	// archiveWithin tells a version saved in earshot from a catalog's backlog, which would take the air for hours.
	archiveWithin = time.Minute
)

func (n *Node) archives() bool { return n.config.BudgetBytes >= ArchiveBudgetBytes && !n.config.Plain }

// archive has an archive take a version although nobody reads it, if a neighbour has just saved it.
// It reports whether it does.
func (n *Node) archive(now time.Duration, i store.Index) bool {
	e := n.store.Entry(i)
	heard := n.archives() && now-e.SavedAt < archiveWithin && n.links.Link(e.OwnerID) != nil
	if heard {
		n.cache.Archive(i)
	}
	return heard
}
