package board

import (
	"cmp"
	"slices"
	"strings"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// Reply is a follow-up with a status that somebody is about to write, with no screen to tell what they have seen.
type Reply struct {
	Kind   schema.Kind
	Thread []schema.FollowUp // of the record, as the writer's device has it
	Device string
	Status string
	Over   string // the status that it takes back, or ""

	// OfDeleted is the version that it is about, if that record is deleted. The thread then mixes the follow-ups of all deleted records of its name.
	OfDeleted uint64

	// OfNewer says that it is about a version that its device has yet to hear of, which may be another record.
	OfNewer bool
	// Own is the record's own word, whose status is as function Own gives it.
	Own schema.Claim

	// Read gives the version of a follow-up that the writer last read or wrote, or 0.
	Read func(schema.Item) uint64
	// UnreadQueued are the IDs of the follow-ups that other users of the device have put in its outbox, and that the writer has not read.
	UnreadQueued []uint64
	// Wrote reports whether the note under a label is the writer's own.
	Wrote func(label string) bool
	// ReadOwn is the status in the record's body, if the writer has read that.
	ReadOwn string
}

// Before returns what is left of the record whose name another has taken: the same thread, in which the other follow-ups count.
func Before(r schema.Record) schema.Record {
	it, thread := *cmp.Or(r.Item, &schema.Item{}), slices.Clone(r.FollowUps())
	for i, f := range thread {
		thread[i].Counts = !f.Counts && f.Subject != schema.SubjectNewer
	}
	it.FollowUps = schema.FollowUpsOf(thread)
	return schema.Record{Owner: r.Owner, Name: r.Name, Item: &it}
}

// Label returns the first for its status that the device can write without erasing what another follow-up does:
// that may be about an earlier record of this name, take back more than this one does, name words that this one cannot, or have another user's note.
func (r Reply) Label() string {
	over := slices.Index(r.Kind.Statuses, r.Over)
	o := r.order()
	for n := 1; ; n++ {
		label := r.NthLabel(n)
		if o.any(func(i int) bool {
			w := o.words[i]
			return w.By == r.Device && item.Look(w.follow.Label) == item.Look(label) && (r.OfNewer || len(w.saw) >= mostNames || o.stepsBack[i] && w.rank > 0 && !r.hasRead(w))
		}) {
			continue
		}
		if !slices.ContainsFunc(r.Thread, func(f schema.FollowUp) bool {
			w, stands := wordOf(r.Kind, f)
			return stands && w.By == r.Device && item.Look(f.Label) == item.Look(label) &&
				(HasNote(f) && !r.Wrote(f.Label) || !isReplaced(f, r.Thread) && (!f.Counts || w.over > over || r.mayBeOfAnother(f)))
		}) {
			return label
		}
	}
}

func (r Reply) order() order {
	return newOrder(wordsOf(r.Kind, r.Thread)).below(slices.Index(r.Kind.Statuses, r.Own.Status))
}

func (r Reply) hasRead(w word) bool {
	if w.Waiting {
		return !slices.Contains(r.UnreadQueued, w.follow.Queued.ID)
	}
	return r.Read(*w.follow.Item) >= w.follow.Item.Version
}

// NthLabel returns one of the labels that give its status, counting from 1.
func (r Reply) NthLabel(n int) string { return schema.NthLabel(r.Status, n) }

// HasNote reports whether a follow-up has a body.
func HasNote(f schema.FollowUp) bool {
	return f.Item != nil && f.Item.Bytes > 0 || f.Queued != nil && f.Queued.Bytes > 0
}

func (r Reply) mayBeOfAnother(f schema.FollowUp) bool {
	about, _ := aboutOf(f)
	return r.OfDeleted != 0 && uint64(about) != r.OfDeleted
}

// Parameters returns those for its type, and the words on the device that it does not name and that nothing has replaced.
//
// It names the words that its writer has read. It also names those that it is a plain step onward from, read or not,
// since the device knows them to be earlier even where the ages do not tell.
func (r Reply) Parameters() (_ string, unread []schema.Claim) {
	o, rank := r.order(), slices.Index(r.Kind.Statuses, r.Status)
	meant := r.meantByOver(o)
	isKnown := func(i int) bool {
		w := o.words[i]
		return r.hasRead(w) || i == meant || w.rank <= rank && r.Status != cancelled && !o.stepsBack[i]
	}
	known := make([]bool, len(o.words))
	for i := range known {
		known[i] = isKnown(i)
	}
	var named []word
	for j, w := range o.words {
		if known[j] || o.any(func(i int) bool { return known[i] && o.saw[i][j] }) {
			named = append(named, w)
		} else if w.rank != rank && !o.any(func(i int) bool { return o.replaces(i, j) }) {
			unread = append(unread, w.Claim)
		}
	}
	own, over := slices.Index(r.Kind.Statuses, r.Own.Status), slices.Index(r.Kind.Statuses, r.Over)
	leavesOwn := r.Over != "" && r.Own.Status != "" && (r.ReadOwn == "" || over < own)
	saw := "; saw=" + newOrder(named).names(leavesOwn)
	if r.closesUnread(o, own, over) {
		unread = append(unread, r.Own)
	}
	isStepBack := rank < own || slices.ContainsFunc(named, func(w word) bool { return w.rank > rank })
	if r.Over == "" && isStepBack {
		return "; saw=" + sawFurther + sawSeparator + newOrder(named).names(false), unread
	} else if r.Over == "" {
		return saw, unread
	}
	return "; over=" + r.Over + saw, unread
}

// closesUnread reports whether it cancels a record whose own status its writer has not read, and which will therefore stand.
func (r Reply) closesUnread(o order, own, over int) bool {
	o.words = append(slices.Clone(o.words), word{rank: -1, over: over, saw: []string{sawNoBody}})
	mayBeFound := own > 0 && r.Own.Status != cancelled || r.Own.Status == schema.StatusUnknown
	return r.Status == cancelled && r.ReadOwn == "" && mayBeFound && !o.isOwnTakenBack(own)
}

// NamingNothing returns a reply's type as that of a writer who has read nothing. A step back stays one.
func NamingNothing(contentType string) string {
	if saw, _ := item.Parameter(contentType, "saw"); strings.HasPrefix(saw, sawFurther) {
		return item.WithoutSeen(contentType) + "; saw=" + sawFurther
	}
	if _, takesBack := item.Parameter(contentType, "over"); takesBack {
		return item.WithoutSeen(contentType) + "; saw=" + sawNoBody
	}
	return item.WithoutSeen(contentType) + "; saw=" + sawNothing
}

// meantByOver returns the word that the writer says they have seen, as on the page or in a list, or -1.
// That is plain only if one alone gives the status, and they have read nothing else that did.
func (r Reply) meantByOver(o order) int {
	hasReadOne := r.ReadOwn == r.Over || slices.ContainsFunc(r.Thread, func(f schema.FollowUp) bool {
		return schema.StatusWord(f.Label) == r.Over && f.Item != nil && r.Read(*f.Item) != 0
	})
	gives := func(w word) bool { return w.Status == r.Over }
	first := slices.IndexFunc(o.words, gives)
	if hasReadOne || slices.ContainsFunc(o.words[first+1:], gives) {
		return -1
	}
	return first
}
