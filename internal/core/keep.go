package core

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/core/cache/plan"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	plansNote, crewNote = "plans", "crew"
	// plansGuessedNote has the store's Guessed as of those two.
	plansGuessedNote = "plans-guessed"
	// keepNotes hold one kept prefix each, in a folder that has no plansNote yet.
	keepNotes = "keep/"
)

// ErrNoRoom means that what is to be kept does not fit beside the backups.
var ErrNoRoom = errors.New("not enough room in the copy budget")

// Selection picks items by name, owner and place.
type Selection = plan.Selection

// Plan is a keep or a forecast, and how far the device has come with it.
type Plan struct {
	plan.Plan
	Readiness
	Left time.Duration // of a forecast
}

// planning is the plans, and what they ask of each item.
type planning struct {
	book           *plan.Book
	kept, expected flags
	portion        flags // of the expected, those that this device holds for its crew
	read           flags // the items whose bodies canServe has checked
	portionDue     time.Duration
}

func (n *Node) loadPlans() {
	n.plans.book = plan.New(plan.Config{
		Device: n.config.Identity.Device, Rand: n.rand,
		Hears:   func(id item.DeviceID) bool { return n.links.Link(id) != nil },
		Catalog: func(s Selection) []plan.Entry { return n.entries(n.selected(s)) },
	})
	n.cache.Unhurried = func(i store.Index) bool { return !n.plans.kept.has(i) && !n.plans.book.Awaited(n.now) }
	if saved := n.savedPlans(); saved.Plans != nil {
		n.plans.book.Restore(n.now, saved)
		n.doubtCrewsAge()
		for _, key := range []string{plansGuessedNote, plansNote, crewNote} {
			_ = n.store.SetSetting(key, n.store.Note(key)) // in case only the log has them
		}
	} else {
		for key := range n.store.Notes(keepNotes) {
			n.plans.book.Give(n.now, plan.Keep, Selection{Prefix: strings.TrimPrefix(key, keepNotes)}, 0)
		}
		if len(n.plans.book.Plans()) > 0 {
			_ = n.savePlans(n.plans.book.Save(n.now)) // or the next start tries again
		}
	}
	n.plans.book.Changed() // noteNewItems marks every item
}

// doubtCrewsAge looks whether a start since the plans were saved has left out the time switched off.
func (n *Node) doubtCrewsAge() {
	if r := wire.NewReader(n.store.Note(plansGuessedNote)); (n.store.Guessed() - store.Guess(r.Int())).AtLeast() {
		n.plans.book.DoubtAge()
	}
}

func (n *Node) savedPlans() plan.Saved {
	return plan.Saved{Plans: n.store.Note(plansNote), Crew: n.store.Note(crewNote)}
}

func (n *Node) savePlans(saved plan.Saved) error {
	var guessed wire.Writer
	guessed.Int(int64(n.store.Guessed()))
	return errors.Join(n.store.SetSetting(plansGuessedNote, guessed), n.store.SetSetting(plansNote, saved.Plans), n.store.SetSetting(crewNote, saved.Crew))
}

func (n *Node) tickPlans() {
	if n.plans.book.Tick(n.now); n.now >= n.plans.portionDue {
		n.takePortion()
	}
}

// stepPlans sends what is due, and returns when more will be.
func (n *Node) stepPlans() time.Duration { return n.plans.book.Send(n.now, &n.radio.out) }

// Keep has the device fetch and hold the selected items, now and later, across restarts.
func (n *Node) Keep(clock Clock, s Selection) (Plan, error) { return n.Give(clock, plan.Keep, s, 0) }

// Expect tells the whole crew that it will soon read the selected items. The forecast ends by itself.
func (n *Node) Expect(clock Clock, s Selection, lasts time.Duration) (Plan, error) {
	return n.Give(clock, plan.Forecast, s, lasts)
}

// Give starts a plan of any kind. Only a forecast has use for lasts, and only a keep can fail for room.
func (n *Node) Give(clock Clock, kind plan.Kind, s Selection, lasts time.Duration) (Plan, error) {
	n.at(clock)
	var given plan.Plan
	err := n.changePlans(func(book *plan.Book) error {
		before := book.Plans()
		var fits bool
		if given, fits = book.Give(n.now, kind, s, lasts); !fits {
			return fmt.Errorf("%w: %d selections are kept already", ErrNoRoom, kind.Limit())
		}
		if kind == plan.Forecast || slices.Contains(before, given) {
			return nil
		}
		if bytes := n.keptBytes(n.coveredByKeep); bytes > n.view.BudgetBytes {
			return fmt.Errorf("%w: kept items and backups would take %d of %d bytes", ErrNoRoom, bytes, n.view.BudgetBytes)
		}
		return nil
	})
	if err != nil {
		return Plan{}, err
	}
	return n.progress(given), nil
}

// Withdraw ends a plan, for the whole crew if it is the crew's. The copies stay until the cache needs their room.
func (n *Node) Withdraw(clock Clock, id plan.ID) error {
	n.at(clock)
	return n.changePlans(func(book *plan.Book) error {
		book.Withdraw(n.now, id)
		return nil
	})
}

// changePlans takes the change back if the disk refuses it.
func (n *Node) changePlans(change func(*plan.Book) error) error {
	n.applyPlans()
	book, note := n.plans.book, n.savedPlans()
	before := book.Save(n.now)
	err := change(book)
	if !book.Changed() {
		return err
	}
	takeBack := func() {
		book.Restore(n.now, before)
		book.Changed()
		_ = n.savePlans(note) // it fitted before
		n.markAll()
	}
	if err == nil {
		err = n.savePlans(book.Save(n.now))
	}
	if err != nil {
		takeBack()
		return err
	}
	n.markAll()
	return n.flushOrUndo(takeBack)
}

// applyPlans follows up what the members and the time have done to the plans.
func (n *Node) applyPlans() {
	if n.plans.book.Changed() {
		// If the disk refuses, the members tell the plans again after a restart.
		_ = n.savePlans(n.plans.book.Save(n.now))
		n.store.Flush()
		n.markAll()
	}
}

func (n *Node) markAll() {
	for i := range store.Index(n.items) {
		n.mark(i)
	}
	n.takePortion()
}

func (n *Node) covered(i store.Index) (kept, expected bool) {
	if n.plans.book.Empty() || n.store.IsChunk(i) || n.isHidden(i) {
		return false, false
	}
	kept, expected = n.plans.book.Covers(n.store.Owner(i), n.store.Name(i), n.store.Place(i))
	if place := n.recordPlace(i); place.Known {
		keptThere, expectedThere := n.plans.book.Covers(n.store.Owner(i), n.store.Name(i), place)
		return kept || keptThere, expected || expectedThere
	}
	return kept, expected
}

func (n *Node) coveredByKeep(i store.Index) bool {
	kept, _ := n.covered(i)
	return kept
}

// notePlanned takes in an item that is new to the catalog, or to this run.
func (n *Node) notePlanned(i store.Index) {
	n.mark(i)
	n.arrivals.held.set(i, n.holdsWhole(i))
}

// mark passes on what the plans now ask of an item.
func (n *Node) mark(i store.Index) {
	kept, expected := n.covered(i)
	if n.plans.kept.set(i, kept) {
		n.setKept(i)
	}
	if n.plans.expected.set(i, expected) {
		n.setExpected(i, expected)
	}
}

// followChanges looks again at the items whose version or body has changed in this step.
// A new version may be about another place, and a kept body may have gone by damage or with a released backup.
func (n *Node) followChanges(touched []store.Index) {
	n.noteNewItems()
	n.applyPlans()
	for _, i := range touched {
		if n.mark(i); n.cache.Kept(i) {
			n.setKept(i)
		}
		for _, followUp := range n.followUpsTo(n.store.Name(i)) {
			n.mark(followUp)
		}
	}
	n.noteArrivals(touched)
}

// keptBytes returns how much of the budget the kept items and the backups need together.
func (n *Node) keptBytes(kept func(store.Index) bool) (bytes int64) {
	for i := range store.Index(n.store.Len()) {
		held, _ := n.store.Held(i)
		if e := n.store.Entry(i); e.OwnerID != n.self && !e.Deleted && !n.store.IsChunk(i) && (kept(i) || held.Role == store.Pinned && !n.keeper.IsThird(i)) {
			bytes += n.roomFor(i)
		}
	}
	return bytes
}

func (n *Node) keepRisks() []string {
	if !n.plans.kept.any() {
		return nil
	}
	if bytes := n.keptBytes(n.plans.kept.has); bytes > n.view.BudgetBytes {
		return []string{fmt.Sprintf("What is kept has outgrown the copy budget: with the backups it needs %.1f of %.1f MB, so some of it may not be held. Keep less, or raise --copy-budget.",
			float64(bytes)/1e6, float64(n.view.BudgetBytes)/1e6)}
	}
	return nil
}

// Plans returns every keep and forecast that the device follows.
func (n *Node) Plans(clock Clock) (all []Plan) {
	n.at(clock)
	for _, p := range n.plans.book.Plans() {
		all = append(all, n.progress(p))
	}
	return all
}

func (n *Node) progress(p plan.Plan) Plan {
	return Plan{p, n.readiness(p.Selection, p.Kind != plan.Keep), max(p.Until-n.now, 0)}
}
