package writing

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// For so long the commit of the highest version is sought before a write goes above it: if the news calls it older
// than that write; if the news is false, which bounds the writes that a liar can cause; if a wall clock calls it later.
const seekOlderFor, seekFalseFor, seekGuessedFor = 3 * time.Second, 30 * time.Second, 30 * time.Minute

// rumour is news of an own version whose commit is unseen.
type rumour struct {
	version    item.Version // the highest, or 0
	since      time.Duration
	hallmarked item.Version // the highest that is surely true, or 0. False news may since have covered it
	mayHide    bool         // false or not, it may cover the news of an edit that an old disk has forgotten
}

// followRumour notes since when the commit of the highest version has been lacking, with other devices in reach.
func (a *arbiter) followRumour(d *dispute, saved []order.Saved) {
	unseen := func(v item.Version) item.Version {
		if slices.ContainsFunc(saved, func(s order.Saved) bool { return s.Version >= v }) {
			return 0
		}
		return v
	}
	r, e := &d.rumour, a.Store.Entry(d.index)
	if e.Hallmark == a.Identity.Hallmark(e.Key, e.Version) {
		r.hallmarked = e.Version
	}
	if r.hallmarked = unseen(r.hallmarked); r.version != unseen(e.Version) || a.Host.Alone() || a.Host.Twin() {
		r.version, r.since = unseen(e.Version), a.Now
	}
	r.mayHide = r.version != 0 && !a.isConfirmed(a.HeldOf(e.Key))
}

// isConfirmed reports whether this run has signed a body, or has heard of the backup that it started with, which would have any later one.
func (a *arbiter) isConfirmed(held store.Body) bool {
	last, _, _, heard := a.Host.Word(held.Partner)
	return a.writer.signed[a.KeyOf(held.Index)].Last == held.Version || heard && last > a.StartedAt && held.Since <= a.StartedAt
}

// overrules reports whether a write goes above the rumour: if that is known to be earlier, or to be false.
func (a *arbiter) overrules(d *dispute, own order.Saved) bool {
	run, news, sought := a.writer.run, a.writer.tip(own.Key()).Tip, a.Now-d.rumour.since
	measured := a.Store.Guess(d.index) == store.Measured
	if (news.At < own.At && sought > seekOlderFor || !measured && sought > seekGuessedFor) && order.Overrules(run, own, news) {
		return true
	}
	// True news lacks the hallmark only if an earlier release or a revoked key made the version, and only the key can still be at work.
	tooYoung := measured && news.At > run.Began && a.Identity.Generation() == 1
	return d.rumour.hallmarked == 0 && sought > seekFalseFor && (tooYoung || a.writer.isAfterUnmarked(own.Commit))
}

func (wr *Writer) isAfterUnmarked(c *item.Commit) bool {
	return wr.Identity.Signed(c) && !c.Unvouched && c.Extra.Has(item.TagAfterUnmarked)
}
