package holding

import "example.com/cairn/internal/model/item"

// A version can outrun its notice: by radio for some seconds, in a file for good, and to the disk until the next flush.

// HeedCommit takes the notice that a saved version's commit gives.
func (h *Holder) HeedCommit(c *item.Commit) {
	if c.Extra == "" {
		return
	}
	if beside := c.Beside().Version; beside != 0 {
		h.Notices.take(VersionID{c.Key(), beside}, Kept)
	}
}

// ImportNotice takes an export's word of a displaced version, as it would a neighbour's.
func (h *Holder) ImportNotice(id VersionID, conflict bool) {
	if id.Version == 0 || id.Version >= h.Highest(id.Key) {
		return
	}
	if h.Notices.take(id, Kept); !conflict {
		h.Notices.take(id, Settled)
	}
}

// ImportDiscard takes an export's word that readers are no longer told of a version. That erases nothing.
func (h *Holder) ImportDiscard(id VersionID) {
	if h.Notices.States[id] != 0 {
		h.Notices.take(id, hidden)
	}
}
