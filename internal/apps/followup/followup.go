// Package followup has the rule for what follow-ups say of their record. The API applies it, and the commands and the page show the result.
//
// A follow-up counts for the record that its writer saw, through all its owner's edits, and for no other record of that name.
// An edit may mend a slip or add a victim, and no device can tell which, so one that its writer had not seen is always pointed out.
package followup

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// Entry is a record or a follow-up, as the catalog or the outbox has it.
type Entry struct {
	Owner, Name string
	Type        string       // as its writer gave it
	Version     item.Version // 0 while it waits in the outbox
	SameAs      item.SameAs
	After       item.Version // versions up to this one may be of another record
	Age         time.Duration
	AgeAtLeast  bool
	Gone        bool // it is deleted, refused or unknown
	OfWaiting   bool // it is a follow-up to a write that still waits

	Kinship    item.Kinship // which versions up to After are of this record even so
	Bounds     item.Bounds  // likewise, where they cover a version
	Named      item.Version // of a follow-up: the version that now stands under the owner and name that it follows
	NamedFirst item.Version // and the first that this repeats

	OutboxID uint64 // while it waits there. Later writes have higher ones
	BeganAt  uint64 // of a record that waits: the OutboxID of its first write that does, since any deletion
}

// first is the number that a version keeps when it is signed again, restored or made urgent.
func (e Entry) first() item.Version { return cmp.Or(e.SameAs.Version, e.Version) }

// firstAge is the age of its words, which a change of urgency does not renew.
func (e Entry) firstAge() time.Duration { return e.Age + e.SameAs.Earlier }

// Judged is one of a record's follow-ups.
type Judged struct {
	schema.Bearing
	Index  int // among the candidates
	Latest bool
}

// Thread picks a record's follow-ups from the candidates, the newest words first.
func Thread(record Entry, candidates []Entry) (thread []Judged) {
	for i, candidate := range candidates {
		if follows(candidate, record) {
			thread = append(thread, Judged{Bearing: Judge(candidate, record), Index: i})
		}
	}
	slices.SortStableFunc(thread, func(a, b Judged) int {
		return cmp.Compare(candidates[a.Index].firstAge(), candidates[b.Index].firstAge())
	})
	// A lower bound does not show that the rest are older. Nor does word of an earlier version outdate word of this one.
	var outdated, currentOutdated bool
	for i, judged := range thread {
		followUp, current := candidates[judged.Index], judged.Subject == schema.SubjectCurrent
		if !judged.Counts || followUp.Gone {
			continue
		}
		thread[i].Latest = !outdated || current && !currentOutdated
		if !followUp.AgeAtLeast {
			outdated, currentOutdated = true, currentOutdated || current
		}
	}
	return thread
}

// follows lets a record that another device has restored as its own keep the follow-ups that it had.
func follows(followUp, record Entry) bool {
	owner, name, ok := item.Followed(followUp.Name)
	about, _ := item.About(followUp.Type)
	return ok && item.Look(name) == item.Look(record.Name) &&
		(item.Look(owner) == item.Look(record.Owner) || about != 0 && about == record.SameAs.Version ||
			about != 0 && about < record.SameAs.Version && followUp.NamedFirst == record.SameAs.Version ||
			record.Bounds.EndAt(about) || about != 0 && about < followUp.Named && record.Bounds.EndAt(followUp.Named))
}

// OthersUpTo returns the version up to which its name was that of other records, or 0.
func (e Entry) OthersUpTo() item.Version {
	if starts := e.Bounds.Starts(); starts != nil {
		return slices.Max(starts)
	}
	if e.Kinship != item.NoKin {
		return 0
	}
	return e.After
}

// Judge says which version a follow-up speaks of. If it does not name one, the ages tell, as far as they are known.
func Judge(followUp, record Entry) schema.Bearing {
	about, named := item.About(followUp.Type)
	older := followUp.firstAge() > record.firstAge()
	switch {
	case followUp.OfWaiting && record.Version != 0:
		return schema.Bearing{Subject: schema.SubjectNewer}
	case record.Gone, about != 0 && (about == record.Version || about == record.first()), !named && !older && !followUp.AgeAtLeast:
		return schema.Bearing{Subject: schema.SubjectCurrent, Counts: true}
	case followUp.OfWaiting && record.BeganAt != 0 && followUp.OutboxID > record.BeganAt:
		return schema.Bearing{Subject: schema.SubjectEarlier, Counts: true}
	case !named && older && !record.AgeAtLeast:
		return schema.Bearing{Subject: schema.SubjectEarlier, Counts: record.After == 0}
	case !named:
		return schema.Bearing{Subject: schema.SubjectUnknown, Counts: record.After == 0}
	case record.Version != 0 && about > record.Version:
		return schema.Bearing{Subject: schema.SubjectNewer}
	case record.Bounds.Cover(about):
		return schema.Bearing{Subject: schema.SubjectEarlier, Counts: record.Bounds.Include(about)}
	}
	// Another record may lie between a version and the one that it repeats.
	return schema.Bearing{Subject: schema.SubjectEarlier, Counts: about > record.OthersUpTo() && (record.first() == 0 || about < record.first())}
}
