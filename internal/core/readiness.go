package core

// Tally counts items and their bytes.
type Tally struct {
	Items int
	Bytes int64
}

func (t *Tally) add(bytes int32) { t.Items, t.Bytes = t.Items+1, t.Bytes+int64(bytes) }

// Readiness says how much of a selection could be read if the group were cut off now.
type Readiness struct {
	All, Held Tally
	InGroup   Tally // on this device or a member
	Behind    bool  // the catalog may lack some of it
}

// Readiness sums up the selected items.
func (n *Node) Readiness(clock Clock, s Selection) Readiness {
	n.at(clock)
	return n.readiness(s.Canonical())
}

func (n *Node) readiness(s Selection) Readiness {
	r := Readiness{Behind: n.behind()}
	for _, i := range n.withPrefix(s.Prefix) {
		e := n.store.Entry(i)
		if e.Version == 0 || e.Deleted || !n.selects(s, i) {
			continue
		}
		r.All.add(e.Size)
		held := n.holdsCurrent(i)
		if held {
			r.Held.add(e.Size)
		}
		if held || n.inGroup(i) {
			r.InGroup.add(e.Size)
		}
	}
	return r
}
