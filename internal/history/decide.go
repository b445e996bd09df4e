package history

import (
	"maps"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/item"
)

// Saved is a version whose commit is at hand.
type Saved struct {
	*item.Commit
	Timing
	Revoked bool // written with a key that the owner's has replaced
	// Inherited says that it was first sent before its signer took a lost device's place, so that one may have written after it.
	Inherited bool
	rumour    bool // only the news tells of it
}

// Order says that one version's write came before another's.
type Order struct{ Earlier, Later item.Version }

// Rulings gives the orders that have been decided by times, and how good those were. Only
// better ones reopen the question, so a clock that changes later cannot turn it round.
type Rulings map[Order]Trust

// certain is better than any two times.
const certain Trust = math.MaxUint8

// Close makes the rulings so far final, since a client has written again on the strength of them.
func (r Rulings) Close(written item.Version) {
	for _, o := range slices.Collect(maps.Keys(r)) {
		if r[o] == certain && o.Later != written {
			delete(r, o)
		}
		r[Order{o.Earlier, written}] = certain
	}
}

// Facts is what an owner knows of one item.
type Facts struct {
	Saved   []Saved
	List    List
	Rulings Rulings
	News    News
	Run     Run
	Write   *Write // if set, the decision is on this alone
}

// News is what the owner has heard of the item's highest version. It is unsigned.
type News struct {
	Version  item.Version
	At       time.Duration
	Guess    time.Duration // how much later At may be, since no clock ran. If not 0, it may also be any amount earlier
	Restored bool          // At is that of the version that it brings back, and it may have been written at any time since
	Stamp    Stamp         // of its write, if this disk has met that
	Sought   time.Duration // for how long its commit has been sought among other devices
	Behind   bool          // the catalog has yet to be brought level with the neighbours'
	Coming   item.Version  // the highest that a neighbour has named, whose news may have yet to arrive
}

// Run is what the owner knows of itself since its start.
type Run struct {
	Number     int64 // as in a Span
	Began, Now time.Duration
	Wall       time.Time // at Now
	Settled    bool      // it has been among other devices for long enough to have their news and ages
	// Any start may have been on an old disk. FirstBegan is the earliest of those that led to this one, each within RepeatFor of the last.
	FirstBegan time.Duration
	HeldSince  time.Duration // no earlier than when the disk took the item's held version
	Signed     item.Version  // the item's last that it has signed since it began
	Lacks      bool          // it has cause to think that the list lacks a write
	Gap        bool          // it knows that, and the write may still be repeated
	Twin       bool          // another live device has its name
	Alone      bool          // no other device is in reach
}

// Fate is what becomes of a version below the top.
type Fate uint8

// The fates.
const (
	Displaced Fate = iota + 1 // written over unseen: it keeps two holders, and readers are told
	Replaced                  // written over by what may be a mere repeat: it is kept for a while
	Spent                     // it may go, along with its ancestors
	Repeat                    // it may go, but what it replaced may not
)

// Decision says what belongs on top. If that is not the highest version, nothing may go until the
// owner has signed it again, and the decision has no fates.
type Decision struct {
	Open    bool         // nothing is decided, for want of the highest version's commit or of one under a repeat
	Under   item.Version // that repeat
	Top     Saved
	Again   bool           // the owner must sign Top again, above the highest version
	Undone  []*item.Commit // repeats that the new commit replaces too
	Fates   map[item.Version]Fate
	Rulings Rulings // to be kept in place of the facts'

	// A decision on a write has only these.
	Verdict   Verdict
	SavedAs   item.Version
	Keep      bool          // it may be a forgotten write's repeat, so what it replaces must stay
	Unseen    bool          // it may be the earlier, so it must not descend from the held version
	NumberAt  time.Duration // the time by which it is to be numbered
	NumberLow bool          // it may be older than a forgotten edit, so of two clocks the slower counts
	MayExist  bool          // it may have been saved, by a disk that is gone
}

// Decide puts the latest real write on top. A repeat is not a real write. Among the others descent
// decides first, then their times. Where nothing does, the higher number stays.
// Given a write, it says instead whether that may be signed.
func Decide(f Facts) Decision {
	if f.Write != nil {
		return f.judge(f.Write)
	}
	saved := f.evidence()
	if len(saved) == 0 {
		return Decision{Open: true}
	}
	t := newTree(saved, f.List)
	t.boundTimes()
	repeats, heads := versions{}, []Saved(nil)
	for _, s := range t.saved {
		if repeats[s.Version] = t.isRepeat(s, f.Rulings); !repeats[s.Version] && !t.anyFollows(heads, s) {
			heads = append(heads, s)
		}
	}
	highest := t.saved[0]
	if lowest := t.saved[len(t.saved)-1]; heads == nil && lowest.KeepFrom != 0 {
		return Decision{Open: true, Under: lowest.Version}
	} else if heads == nil { // the list shows that all are repeats, and nothing better was kept
		heads, repeats = []Saved{highest}, nil
	}
	latest := heads[0]
	for _, s := range heads[1:] {
		if t.outranks(s, latest, f.Rulings) {
			latest = s
		}
	}
	if latest.rumour {
		return Decision{Open: true}
	}
	// It keeps the time that it came with, which is its age if it is signed again.
	d := Decision{Top: f.Saved[slices.IndexFunc(f.Saved, func(s Saved) bool { return s.Version == latest.Version })]}
	if latest.Version != highest.Version {
		d.Again, d.Rulings = true, t.rule(f.Rulings, heads, latest)
		for _, s := range t.saved {
			if repeats[s.Version] && t.ledToAny(s, heads) && t.addsNothing(s, latest, repeats) {
				d.Undone = append(d.Undone, s.Commit)
			}
		}
		return d
	}
	d.Fates = t.fates(repeats, heads)
	displaced := slices.DeleteFunc(slices.Clone(t.saved), func(s Saved) bool { return d.Fates[s.Version] != Displaced })
	d.Rulings = t.rule(f.Rulings, displaced, latest)
	return d
}

// Fates is the part of a decision that any device may act on, since it rests on signatures alone.
// It never finds a repeat: only the owner can put one right, and needs the evidence for that.
func Fates(commits []*item.Commit) map[item.Version]Fate {
	if len(commits) == 0 {
		return nil
	}
	saved := make([]Saved, len(commits))
	for n, c := range commits {
		saved[n].Commit = c
	}
	return newTree(saved, nil).fates(nil, nil)
}

// FateUnder returns what becomes of a version that c descends from.
func FateUnder(c *item.Commit, ancestor item.Version) Fate {
	if c.KeepFrom != 0 && ancestor >= c.KeepFrom {
		return Replaced
	}
	return Spent
}

// WroteOver reports whether a client's write went over a version that its signer had only heard of.
func WroteOver(c *item.Commit, unseen item.Version) bool {
	return c.Parent < unseen && unseen < c.Version && !c.Again
}

// closed reports whether a write that led to the higher version is ruled to have come after the lower.
func (t *tree) closed(lower, higher Saved, rulings Rulings) bool {
	for o, trust := range rulings {
		if o.Earlier == t.firstNumber(lower.Version) && trust == certain && t.writes(higher)[t.entries[o.Later].Mark] == o.Later {
			return true
		}
	}
	return false
}

// order names two versions by the numbers under which they were first signed.
func (t *tree) order(earlier, later Saved) Order {
	return Order{t.firstNumber(earlier.Version), t.firstNumber(later.Version)}
}

func (t *tree) anyFollows(heads []Saved, s Saved) bool {
	return slices.ContainsFunc(heads, func(head Saved) bool { return t.past(head)[s.Version] })
}

// outranks reports whether a version belongs above one with a higher number that does not descend from it.
func (t *tree) outranks(lower, higher Saved, rulings Rulings) bool {
	upheld, reversed := t.ruled(lower, higher, rulings), t.ruled(higher, lower, rulings)
	switch {
	case MarkOf(lower.Commit) == MarkOf(higher.Commit):
		return false
	case t.passesRestored(higher, lower, rulings):
		return false
	case t.passesRestored(lower, higher, rulings):
		return true
	case lower.Revoked && (!higher.Revoked || lower.PublicKey != higher.PublicKey && !higher.Unvouched): // a finder's must not come back
		return false
	case higher.Revoked && !lower.Revoked && !lower.Inherited:
		return true
	case t.restoredOver(lower, higher), t.restoredOver(higher, lower):
		return t.restoredOver(lower, higher)
	case t.oneDiskMade(lower, higher):
		return t.firstNumber(lower.Version) > t.firstNumber(higher.Version)
	case t.closed(lower, higher, rulings):
		return false
	case lower.Trust+higher.Trust <= max(upheld, reversed):
		return reversed > upheld
	case higher.Again && t.past(lower)[higher.Parent]:
		return true
	case lower.Again && t.past(higher)[lower.Parent]:
		return false
	}
	return t.older(higher, lower)
}

// ledToAny reports whether a repeat's write lives on in one of the heads. With wrong times it may not, and is then kept.
func (t *tree) ledToAny(repeat Saved, heads []Saved) bool {
	return slices.ContainsFunc(heads, func(head Saved) bool { return t.writes(head)[repeat.Mark] != 0 })
}

// addsNothing reports whether every real write that led to s has led to other too.
func (t *tree) addsNothing(s, other Saved, repeats versions) bool {
	writes := t.writes(other)
	for v := range t.past(s) {
		if !repeats[v] && !t.past(other)[v] && writes[t.entries[v].Mark] == 0 {
			return false
		}
	}
	return true
}

// fates is given the repeats, and the real writes that no other follows, only by an owner.
func (t *tree) fates(repeats versions, real []Saved) map[item.Version]Fate {
	top, fates := t.saved[0], map[item.Version]Fate{}
	heads := []Saved{top}
	for _, s := range t.saved[1:] {
		at := slices.IndexFunc(heads, func(head Saved) bool { return t.past(head)[s.Version] })
		switch {
		case at >= 0 && fates[heads[at].Version] == Spent:
			fates[s.Version] = Spent
		case at >= 0:
			fates[s.Version] = FateUnder(heads[at].Commit, s.Version)
		case repeats[s.Version] && t.ledToAny(s, real):
			fates[s.Version] = Repeat
		case real != nil && (top.KeepFrom == 0 || s.Mark == top.Mark) && t.addsNothing(s, top, nil): // the owner saw it after all, as a repeat
			fates[s.Version], heads = Spent, append(heads, s)
		case real != nil && (s.Again || t.signedHere(s)) && t.addsNothing(s, top, nil): // the same, but the top may be a repeat too
			fates[s.Version], heads = Replaced, append(heads, s)
		default:
			fates[s.Version], heads = Displaced, append(heads, s)
		}
	}
	return fates
}
