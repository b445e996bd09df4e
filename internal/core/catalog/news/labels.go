package news

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// unfamiliarFor is how long after its saving others may not know a new name.
const unfamiliarFor = 15 * time.Minute

// labelHistory is what this run has seen of an item's name, type and place. It tells how much the item's notices must say.
type labelHistory uint8

const (
	seen       labelHistory = 1 << iota // a version of it has come
	named                               // the present version brought its name
	relabelled                          // its type or place has changed, here or on the way here
)

// noteLabels is called for each new version of an item, with what came with it.
func (n *News) noteLabels(i store.Index, with labelHistory) {
	for len(n.labels) <= int(i) {
		n.labels = append(n.labels, 0)
	}
	n.labels[i] = n.labels[i]&^named | seen | with
}

// formOf returns the shortest form of notice that should do for an item. Whoever lacks more after all asks for it.
func (n *News) formOf(now time.Duration, i store.Index) form {
	var h labelHistory
	if int(i) < len(n.labels) {
		h = n.labels[i]
	}
	switch {
	case h&named != 0 && now < n.Store.Entry(i).SavedAt+unfamiliarFor:
		return described
	case h != seen:
		return labelled
	}
	return bare
}

// canList reports whether the catalog, at version mine, has what a notice leaves out. It may have missed a change of type or place.
func (n *News) canList(v *notice, i store.Index, mine item.Version) bool {
	return v.form.hasName() || mine != 0 && (v.form == labelled || v.labelCheck == n.Store.LabelCheck(i))
}
