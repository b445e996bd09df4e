package store

import (
	"time"

	"example.com/cairn/internal/storage/disk/bundle"
)

// A file system with no journal takes a sync's time for each file, however many are synced at once.
// So on a slow card a batch's small backups go straight into bundles, or hundreds could not be repaired in a minute.

const (
	// A card is slow if its last batch with bodies took slowBatch. Others keep them in files, which cost less to erase.
	slowBatch = 200 * time.Millisecond
	// leastBundled is the fewest that a bundle saves a sync for.
	leastBundled = 2
)

// newBackups are the changes of a batch that may go straight into bundles.
type newBackups struct {
	changes []*change
	bytes   int
}

func (c *change) fitsBundle() bool {
	return c.is.Role == Pinned && c.from == "" && c.data != nil && len(c.data) <= bundle.MaxMemberBytes
}

func (n *newBackups) add(c *change) { n.changes, n.bytes = append(n.changes, c), n.bytes+len(c.data) }

// bodySyncs is about how many syncs the batch's bodies take.
func (b *Batch) bodySyncs() int {
	return b.fileSyncs + bundle.Count(len(b.backups.changes), b.backups.bytes)
}

func (n *newBackups) write(folder bundle.Folder) {
	if len(n.changes) < leastBundled {
		return
	}
	files := map[string][]byte{}
	for _, c := range n.changes {
		files[c.is.file] = c.data
	}
	err := folder.Create("."+Pinned.String(), files)
	for _, c := range n.changes {
		c.bundled, c.touched, c.err = true, true, err
	}
}
