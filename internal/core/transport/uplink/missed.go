package uplink

import (
	"cmp"
	"slices"
)

// A far end that has restarted may have any disk, so only a comparison shows what it lacks. But that is mostly just the backlog of its last run,
// and telling a version takes a fifth of the bytes of finding it. So the comparison waits for that backlog, and then finds little or nothing.
// Nothing rests on the old backlog being right.

// missedPerMessage is how many such notices are risked for each message of a comparison's turn, which the next turns would multiply.
// So a far end that has had them another way is not told them all again.
const missedPerMessage = 1024

// missed is what a far end was owed in its last run.
type missed struct {
	news    []pending // nil once it is in the backlog
	addedTo uint64    // the number of the last of it there
}

func (b *backlog) inherit(old *backlog) {
	b.missed.news = slices.AppendSeq(append(b.missed.news, old.missed.news...), old.owed)
}

// weighMissed follows a turn of this end's.
func (u *Uplinks) weighMissed(l *link) {
	b := l.backlog
	if len(b.missed.news) == 0 || len(b.missed.news) > missedPerMessage*len(b.compare.unsent) {
		return
	}
	slices.SortFunc(b.missed.news, func(p, q pending) int { return cmp.Compare(p.number, q.number) })
	for _, p := range b.missed.news {
		u.owe(l, p.index, !p.named)
	}
	b.missed = missed{addedTo: b.added}
}

// tellComparison adds its messages, unless they wait for what the far end has missed.
func (b *backlog) tellComparison(d *draft) {
	isMissed := func(p *pending) bool { return p != nil && p.number <= b.missed.addedTo }
	if !isMissed(b.head(dueNews)) && !slices.ContainsFunc(b.offers.open, func(o offer) bool { return isMissed(&o.oldest) }) {
		b.compare.fill(d)
	}
}
