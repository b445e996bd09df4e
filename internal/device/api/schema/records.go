package schema

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// What a client too must know of records, to hold a board against its floors. The rule for their status is in package board.

// Kinds are all that there are. A worksite's triage is INSARAG's.
var Kinds = []Kind{
	{Name: "victim", Statuses: []string{"reported", "found", "extricated", "evacuated", "cancelled"}, Open: 3, Triages: []string{"immediate", "delayed", "minor", "dead"}},
	{Name: "hazard", Statuses: []string{"active", "contained", "cleared"}, Open: 2, Triages: []string{}},
	{Name: "worksite", Statuses: []string{"open", "working", "complete"}, Open: 2, Triages: []string{"A", "B", "C", "D"}},
}

// RecordHint is in every record's name, in some case.
const RecordHint = "record"

// recordName forgives capitals and plurals, since a victim whose name is typed so must still be counted.
var recordName = regexp.MustCompile(`(?is)^` + RecordHint + `s?/([a-z]+?)s?/(.+)$`)

// KindUnder reports whether a name is a record's, or that of a follow-up to one.
func KindUnder(name string) (kind Kind, id string, found bool) {
	if parts := recordName.FindStringSubmatch(name); parts != nil {
		for _, kind := range Kinds {
			if strings.EqualFold(parts[1], kind.Name) {
				return kind, parts[2], true
			}
		}
	}
	return Kind{}, "", false
}

// repeatMark is what the page adds to a label that its device has used before.
var repeatMark = regexp.MustCompile(` \(\d+\)$`)

// WithoutNumber returns a label without what NthLabel has added.
func WithoutNumber(label string) string { return repeatMark.ReplaceAllString(label, "") }

// StatusWord returns the status that a follow-up's label gives, if it is one.
func StatusWord(label string) string {
	return strings.ToLower(strings.TrimSpace(WithoutNumber(label)))
}

// HasStatus reports whether a follow-up with this label gives one of the kind's.
func (k Kind) HasStatus(label string) bool { return slices.Contains(k.Statuses, StatusWord(label)) }

// ReasonOnlyOlder is that of a read that is refused for its floor.
const ReasonOnlyOlder = "only-older"

// Outdate marks a judged record whose reader has seen a follow-up that the device lacks. A status that leaves nothing to do
// may be the very one that was corrected, so it gives way to none.
func (r *Record) Outdate() {
	if r.Outdated = true; r.Open {
		return
	}
	if r.Problem == nil {
		r.Problem = &Problem{Reason: ReasonOnlyOlder, Detail: fmt.Sprintf("Its status is not known. Here %s said %s.", r.Present.By, r.Present.Status)}
	}
	r.forgetStatus()
}

// ReasonDisplaced is the Problem of a record whose owner has written over a version unseen.
const ReasonDisplaced = "displaced"

// Displace marks such a record. That version may be another victim, since a device that has lost its disk counts from 1 again.
// Nobody has closed it, so the record stays open until it is discarded.
func (r *Record) Displace() {
	if r.Problem == nil || r.Problem.Reason == ReasonDeleted {
		reason := cmp.Or(r.Problem, &Problem{Reason: ReasonDisplaced}).Reason
		r.Problem = &Problem{Reason: reason, Detail: "Its owner wrote over a version unseen, which may be another " + r.Kind + ". Read that displaced version, save what it adds, and discard it."}
		if !r.Open && reason == ReasonDisplaced {
			r.Problem.Detail += fmt.Sprintf(" Of this one %s said %s.", r.Present.By, r.Present.Status)
		}
	}
	if !r.Open {
		r.forgetStatus()
	}
}

// Withhold takes all that a record says from it, since its reader has seen a later version. That may be another record by now, somewhere else.
func (r *Record) Withhold() {
	r.Fields, r.Place, r.USNG, r.Problem = nil, nil, "", &Problem{Reason: ReasonOnlyOlder, Detail: "Only an older version is in reach."}
	r.forgetStatus()
}

func (r *Record) forgetStatus() {
	r.Present, r.Disputes, r.Open = Claim{Status: StatusUnknown, By: r.Owner, AgeAtLeast: true}, []Claim{}, true
}

// BoardOf counts records that have their status.
func BoardOf(records []Record) Board {
	board := Board{Kinds: Kinds, Counts: []Count{}, Records: append([]Record{}, records...)}
	kindRank := func(name string) int {
		return slices.IndexFunc(Kinds, func(k Kind) bool { return k.Name == name })
	}
	slices.SortStableFunc(board.Records, func(a, b Record) int {
		return cmp.Or(kindRank(a.Kind)-kindRank(b.Kind), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Owner, b.Owner))
	})
	at := map[Count]int{}
	for _, r := range board.Records {
		fields := cmp.Or(r.Fields, &RecordFields{})
		cell := Count{Kind: r.Kind, Sector: fields.Sector, Status: r.Present.Status}
		if _, begun := at[cell]; !begun {
			at[cell], board.Counts = len(board.Counts), append(board.Counts, cell)
		}
		count := &board.Counts[at[cell]]
		if count.Records++; fields.People != nil {
			count.People += *fields.People
		} else if r.Kind == "victim" {
			count.People++
		}
		if r.Kind == "victim" && (r.Fields == nil || r.Problem != nil && r.Problem.Reason == ReasonDisplaced) {
			count.Uncounted++
		}
		if r.Present.BeforeEdit {
			count.BeforeEdit++
		}
		if r.Problem != nil && r.Problem.Reason == ReasonBroken {
			board.Broken++
		} else if r.Problem != nil && (r.Problem.Reason != ReasonDeleted || r.Present.Status == StatusUnknown) {
			board.Missing++
		}
		board.Disputed += min(len(r.Disputes), 1)
	}
	slices.SortFunc(board.Counts, func(a, b Count) int {
		statuses := Kinds[kindRank(a.Kind)].Statuses
		return cmp.Or(kindRank(a.Kind)-kindRank(b.Kind), cmp.Compare(a.Sector, b.Sector), slices.Index(statuses, a.Status)-slices.Index(statuses, b.Status))
	})
	return board
}

// NthLabel returns one of the labels that give a status, counting from 1.
func NthLabel(status string, n int) string {
	if n == 1 {
		return status
	}
	return fmt.Sprintf("%s (%d)", status, n)
}
