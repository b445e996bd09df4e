package history

import (
	"maps"

	"example.com/cairn/internal/item"
)

// What is known of one write's place in time bounds those that it was made over, and those made over it.

// ruled returns how good the times were by which a version, or one written over it, was put before another.
func (t *tree) ruled(earlier, later Saved, rulings Rulings) (best Trust) {
	asked := t.order(earlier, later)
	for o, trust := range rulings {
		if o.Later == asked.Later && t.ledTo(asked.Earlier, o.Earlier) {
			best = max(best, trust)
		}
	}
	return best
}

// rule returns the rulings, with the latest version put after each of some others.
func (t *tree) rule(earlier Rulings, others []Saved, latest Saved) Rulings {
	rulings := Rulings{}
	maps.Copy(rulings, earlier)
	for _, s := range others {
		if o := t.order(s, latest); o.Earlier != o.Later {
			rulings[o] = max(rulings[o], s.Trust+latest.Trust)
			delete(rulings, t.order(latest, s))
		}
	}
	return rulings
}

// cameFirst goes by the times, unless a ruling rests on better ones.
func (t *tree) cameFirst(a, b Saved, rulings Rulings) bool {
	if upheld, reversed := t.ruled(a, b, rulings), t.ruled(b, a, rulings); a.Trust+b.Trust <= max(upheld, reversed) {
		return upheld > reversed
	}
	return t.older(a, b)
}

// ledTo reports whether a version is another, or its parent, or that one's, and so on.
func (t *tree) ledTo(ancestor, v item.Version) bool {
	for v > ancestor {
		v = t.entries[v].Parent
	}
	return v == ancestor
}

// boundTimes lets no write count as older than one that it was made over, if that has the better time.
func (t *tree) boundTimes() {
	for n := range t.saved {
		s := &t.saved[n]
		for _, below := range t.saved[n+1:] {
			if below.Trust > s.Trust && below.At > s.At && t.ledTo(below.Version, s.Version) {
				s.At = below.At
			}
		}
	}
}

// oneDiskMade reports whether this disk signed both versions for clients. It then numbered them in their order, whatever their times.
func (t *tree) oneDiskMade(a, b Saved) bool { return t.signedHere(a) && t.signedHere(b) }
