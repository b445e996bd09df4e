package outbox

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/item"
)

// next returns the write to try, or nil. Each item's writes go in order, but
// one that a later deletion undoes waits to see whether that is refused.
func (o *Outbox) next() *queued {
	due := o.due()
	name := nextItem(due, o.aheadOfUrgent())
	ofItem := slices.DeleteFunc(due, func(q *queued) bool { return q.Write.Name != name })
	undone := map[*queued]bool{}
	for _, q := range ofItem {
		for _, earlier := range o.undoneBy(q) {
			undone[earlier] = true
		}
	}
	for _, q := range ofItem {
		if !undone[q] {
			return q
		}
	}
	return nil
}

// due returns the waiting writes, but for follow-ups to one of them, the later writes of those, and what such a write would undo.
func (o *Outbox) due() (due []*queued) {
	waits, behind := map[string]bool{}, map[string]bool{}
	for _, q := range o.queue {
		if q.Refused() {
			continue
		}
		name := q.Write.Name
		if behind[name] = behind[name] || q.about != "" && waits[q.about]; !behind[name] {
			due = append(due, q)
		} else if undone := o.undoneBy(q); len(undone) > 0 {
			due = slices.DeleteFunc(due, func(earlier *queued) bool { return slices.Contains(undone, earlier) })
		}
		waits[q.Write.IdempotencyKey] = true
	}
	return due
}

// aheadOfUrgent returns the items that an urgent write waits for: its own, and that of the waiting write which it follows up.
func (o *Outbox) aheadOfUrgent() map[string]bool {
	names, awaited := map[string]bool{}, map[string]bool{}
	for _, q := range slices.Backward(o.queue) {
		if name := q.Write.Name; !q.Refused() && (names[name] || item.IsUrgent(q.Write.Type) || awaited[q.Write.IdempotencyKey]) {
			names[name], awaited[q.about] = true, q.about != ""
		}
	}
	return names
}

// nextItem puts an item first if its first write is urgent, or failing that if an urgent one waits for it, since a contact may last only seconds.
// Items that are held up for reasons of their own come last, and take turns.
func nextItem(due []*queued, aheadOfUrgent map[string]bool) string {
	var oldest, urgentLater string
	var heldUp *queued
	seen, passed := map[string]bool{}, map[string]bool{}
	for _, q := range due {
		if q.passed != 0 {
			if passed[q.Write.Name] = true; heldUp == nil || q.passed < heldUp.passed {
				heldUp = q
			}
		}
	}
	for _, q := range due {
		if passed[q.Write.Name] {
			continue
		}
		name := q.Write.Name
		if item.IsUrgent(q.Write.Type) && !seen[name] {
			return name
		}
		if aheadOfUrgent[name] {
			urgentLater = cmp.Or(urgentLater, name)
		}
		oldest, seen[name] = cmp.Or(oldest, name), true
	}
	if oldest == "" && heldUp != nil {
		return heldUp.Write.Name
	}
	return cmp.Or(urgentLater, oldest)
}

// undoneAmong returns the writes ahead of q that it leaves nothing of, if it is a deletion.
// Those are known to be earlier: by their stamps, or because it was made over them or a later one.
// Any that has come between counts too, so that inherit refuses the deletion.
func (q *queued) undoneAmong(ahead []*queued) (undone []*queued) {
	if !q.Write.Delete || q.Write.IfAbsent || q.Refused() {
		return nil
	}
	over, oldest := q.Write.After, q
	for _, other := range slices.Backward(ahead) {
		if other.Refused() || other.Write.Name != q.Write.Name {
			continue
		}
		sent := other.stamp.Widest()
		if !other.Write.Delete && (over != "" || sent.Before(q.stamp.Span) || sent.Before(oldest.stamp.Span)) {
			undone = append(undone, other)
		}
		if over != "" && other.Write.IdempotencyKey == over {
			over, oldest = other.Write.After, other
		}
	}
	slices.Reverse(undone)
	return undone
}

// undoneBy returns the queued writes that q undoes, if it succeeds.
func (o *Outbox) undoneBy(q *queued) []*queued {
	if !q.cancels {
		return nil
	}
	return q.undoneAmong(o.queue[:slices.Index(o.queue, q)])
}

// dropDeleted removes the writes that a later deletion undoes, so that they are never published.
// A deletion that could be refused must have succeeded first, since a refused request changes nothing.
func (o *Outbox) dropDeleted() error {
	for _, q := range slices.Clone(o.queue) {
		if (q.Write.IfMatch != 0 || q.Write.After != "" || q.resent || q.forgettable) && !q.Done() {
			continue
		}
		for _, earlier := range o.undoneBy(q) {
			if err := o.discard(earlier); err != nil {
				return err
			}
		}
	}
	return nil
}
