package outbox

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/item"
)

// next returns the write to try, or nil. Each item's writes go in order, but
// one that a later deletion undoes waits to see whether that is refused.
func (o *Outbox) next() *queued {
	name := o.nextItem()
	ofItem := slices.DeleteFunc(slices.Clone(o.queue), func(q *queued) bool { return q.Write.Name != name || q.Refused() })
	for at, q := range ofItem {
		if !slices.ContainsFunc(ofItem[at:], func(later *queued) bool { return later.cancels && later.undoes(q) }) {
			return q
		}
	}
	return nil
}

// nextItem puts an item first if its first write is urgent, or failing that a later one, since a contact may last only seconds.
// Items that are held up for reasons of their own come last, and take turns.
func (o *Outbox) nextItem() string {
	var oldest, urgentLater string
	var heldUp *queued
	seen, passed := map[string]bool{}, map[string]bool{}
	for _, q := range o.queue {
		if q.passed != 0 && !q.Refused() {
			if passed[q.Write.Name] = true; heldUp == nil || q.passed < heldUp.passed {
				heldUp = q
			}
		}
	}
	for _, q := range o.queue {
		if q.Refused() || passed[q.Write.Name] {
			continue
		}
		name := q.Write.Name
		if item.IsUrgent(q.Write.Type) {
			if !seen[name] {
				return name
			}
			urgentLater = cmp.Or(urgentLater, name)
		}
		oldest, seen[name] = cmp.Or(oldest, name), true
	}
	if oldest == "" && heldUp != nil {
		return heldUp.Write.Name
	}
	return cmp.Or(urgentLater, oldest)
}

// undoes reports whether q is a deletion that leaves nothing of an earlier write.
func (q *queued) undoes(earlier *queued) bool {
	return q.Write.Delete && !q.Write.IfAbsent && !q.Refused() && earlier.stamp.Before(q.stamp.Span) &&
		!earlier.Write.Delete && !earlier.Refused() && earlier.Write.Name == q.Write.Name
}

// undoneBy returns the queued writes that q undoes, if it succeeds.
func (o *Outbox) undoneBy(q *queued) []*queued {
	if !q.cancels {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(o.queue[:slices.Index(o.queue, q)]), func(earlier *queued) bool { return !q.undoes(earlier) })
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
