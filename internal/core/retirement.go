package core

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/core/cache/plan"
	"example.com/cairn/internal/core/catalog/retire"
	"example.com/cairn/internal/core/peers/presence"
	"example.com/cairn/internal/core/replica/bases"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/retirement"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// The types of a retirement.
type (
	Retiring       = bases.Selection
	RetirePlanning = bases.Planning
	Draft          = bases.Draft
	AtRest         = bases.AtRest
)

// Reasons why an order is not taken, or not yet drafted.
var ErrReplayed, ErrBasesNotReady = retire.ErrReplayed, bases.ErrNotReady

// orderDueWithin is how long a device may lack a neighbour's order before it doubts all owners, and has others do so.
const orderDueWithin = 35 * time.Second

// packUpFor is how long after an order a device that is stood down may be heard of, and not count as back at work.
const packUpFor = time.Hour

// retirements is the node's part in the office's orders, and in what the bases take over.
type retirements struct {
	*retire.Book
	bases     *bases.Bases
	joiningAt time.Duration // when the device last was not level
	order     retirement.ID
	orderedAt time.Duration // when that came, or the device started
	// stoodDown is the number of the order that has stood this device down, or 0, and stoodDownAt when that came, if in this run.
	stoodDown   uint32
	stoodDownAt time.Duration
}

// startRetirements comes before all that looks at the catalog.
func (n *Node) startRetirements() {
	n.retirements.Book = retire.New(retire.Config{Identity: n.config.Identity, Store: n.store, Rand: n.rand, Host: retireHost{n}})
	n.retirements.stoodDown, n.retirements.stoodDownAt = n.retirements.Order().StoodDown[n.config.Identity.DeviceID], wire.LongAgo
}

func (n *Node) assembleBases() {
	n.retirements.bases = bases.New(bases.Config{
		Identity: n.config.Identity, Store: n.store, Holder: n.keeper.Holder, Book: n.retirements.Book, Host: retireHost{n}, Count: n.count,
	}, n.now)
}

func (n *Node) stepRetirements() time.Duration {
	r := &n.retirements
	if !n.news.Level() {
		r.joiningAt = n.now
	}
	if id := r.Order().ID; id != r.order {
		r.order, r.orderedAt = id, n.now
	}
	if r.BehindFor(n.now) > orderDueWithin {
		n.news.HearTooNew(n.now, true)
	}
	n.keeper.Now = n.now
	wake := min(r.Step(n.now), r.bases.Step(n.now))
	n.carryOut()
	return wake
}

// PlanRetirement has this base draft an order with its mate. Later steps bring the planning to its end.
func (n *Node) PlanRetirement(clock Clock, s Retiring) (*RetirePlanning, error) {
	now := n.at(clock)
	if behind := n.releases().Behind; len(behind) > 0 {
		return nil, fmt.Errorf("an earlier release may not obey an order, and would then stop the reads around it; first upgrade %s", strings.Join(behind[:min(len(behind), 10)], ", "))
	}
	s.HeardAt = map[item.DeviceID]time.Duration{n.self: now}
	for _, other := range n.OtherDevices(clock) {
		if other.Heard || other.Ago > 0 && !other.AgoAtLeast {
			s.HeardAt[other.ID] = now - other.Ago
		}
		heardSince := other.Vitals.Dismissed != 0 && other.Vitals.Dismissed >= n.retirements.Order().StoodDown[other.ID]
		if (heardSince || other.Heard && other.Silence == presence.Heard) && now > n.retirements.orderedAt+packUpFor {
			s.AtWork = append(s.AtWork, other.ID)
		}
	}
	return n.retirements.bases.Plan(now, n.wall, s)
}

// Retire takes an order that the office has signed. It is durable after the next Flush.
func (n *Node) Retire(clock Clock, signed []byte) (serial uint32, err error) {
	err = n.retirements.Take(n.at(clock), signed)
	return n.retirements.Order().Serial, err
}

// Order returns the latest that this device has, which the caller must not change.
func (n *Node) Order() *retirement.Order { return n.retirements.Order() }

// Retirement says what the office's orders have come to on one device.
type Retirement struct {
	Order       uint32 // the number of the latest, or 0
	Kept        int    // retired versions that are listed here. A base keeps them all, and an owner its own
	Unconfirmed int    // those that are pinned until the bases answer for them
	AtRest      AtRest
}

func (n *Node) retirement() Retirement {
	return Retirement{n.retirements.Order().Serial, n.store.Retired(), n.retirements.bases.Unconfirmed(), n.retirements.bases.AtRest(n.now)}
}

func (n *Node) retirementRisks(r Retirement) []string {
	risks := n.retirements.bases.Risks(r.AtRest, n.config.BudgetBytes)
	if n.lacksOrder() {
		risks = append(risks, "A neighbour has a later order of the office. Until that has arrived, this device may refuse reads.")
	}
	return risks
}

// lacksOrder reports whether a device in reach has a later order, which may retire the successors of what is held here.
func (n *Node) lacksOrder() bool { return n.retirements.BehindFor(n.now) > 0 }

// startedWithoutOrder reports whether it has lacked that since a start or a pause. Its catalog may then seem to include the neighbours'.
func (n *Node) startedWithoutOrder() bool {
	behind := n.retirements.BehindFor(n.now)
	return behind > 0 && (!n.news.Level() || n.now-behind <= n.retirements.joiningAt+pausedAfter)
}

// isHidden reports whether an entry is retired, and this is no base that lists all such. It may then be outdated, so nobody is shown it.
func (n *Node) isHidden(i store.Index) bool {
	return n.store.IsRetired(i) && !n.retirements.IsWhole()
}

// isShown reports whether an entry has a version that this device's clients may know of.
func (n *Node) isShown(i store.Index) bool { return n.store.Entry(i).Version > 0 && !n.isHidden(i) }

// mayBeRetired reports whether a selection may have items that are not shown for that reason.
func (n *Node) mayBeRetired(s Selection) bool {
	var owner item.DeviceID
	if s.Owner != "" {
		owner = item.IDOf(s.Owner)
	}
	return !n.retirements.IsWhole() && n.retirements.Order().Touches(owner, s.Prefix)
}

// awaitsRecall holds a read of an item that is not shown, and may be retired, until a base has answered. It refuses it if none can.
func (n *Node) awaitsRecall(w *waiter) bool {
	if upTo := n.retirements.Order().UpTo(item.IDOf(w.Owner), w.Name); upTo == 0 || w.Min > upTo || n.retirements.IsWhole() || w.archive == bases.Absent {
		return false
	}
	if w.archive != bases.Recalled && w.Wait > 0 {
		w.archive = n.retirements.bases.Seek(n.now, w.key)
	}
	switch {
	case w.archive >= bases.Absent:
		return false
	case w.archive == bases.Asked && n.now < w.deadline:
		w.due = min(n.now+outlookPoll, w.deadline)
	case w.archive == bases.Asked && n.retirements.bases.IsBusy(w.key):
		n.refuse(w, ChannelBusy)
	default:
		n.refuse(w, Archived)
	}
	return true
}

func (n *Node) hearOrders(from retire.Source, r *wire.Reader) {
	if n.retirements.Hear(n.now, from, r) {
		n.count("orders_refused", 1)
	}
}

func (n *Node) hearOfBases(from item.DeviceID, r *wire.Reader) {
	if l := n.links.Link(from); l != nil && l.Good() {
		n.retirements.bases.HearWord(n.now, from, r)
	}
}

func (n custodyHost) RetiredUpTo(name string) item.Version {
	return n.retirements.Order().UpTo(n.self, name)
}

func (n custodyHost) Recalls(name string) bool {
	key := n.ownKey(name)
	i, known := n.store.Find(key)
	known = known && n.store.Entry(i).Version > 0
	if n.RetiredUpTo(name) == 0 || known && n.isShown(i) || n.retirements.IsWhole() || n.retirements.KnowsOwnPast() && !(known && n.keeper.LacksHighest(key)) {
		return false
	}
	finding := n.retirements.bases.Seek(n.now, key)
	return finding == bases.Asked || finding == bases.Recalled
}

// retireHost lends the rest of the node to packages retire and bases, and those to the news and the links.
type retireHost struct{ *Node }

func (n retireHost) Adopted(planned, includesLast bool) {
	if r := &n.retirements; r.Order().StoodDown[n.self] != r.stoodDown {
		r.stoodDown, r.stoodDownAt = r.Order().StoodDown[n.self], n.now
	}
	retired := n.news.Retract(n.now, n.retirements.Covers)
	for _, i := range retired {
		n.holdings.touch(i)
		n.stir(n.store.Entry(i).Key)
	}
	if item.IsBase(n.config.Identity.Device) && !(planned && includesLast) { // or it has been whole throughout
		n.WholeChanged()
	}
	n.inventory.Renumber()
	n.markAll()
	for owner := range n.store.Owners {
		if owner != n.self {
			n.presence.Listed(owner, 0, n.store.Sum(owner))
		}
	}
	n.uplinks.Retract(retired, includesLast)
	n.uplinks.Post(0, wire.Orders, n.retirements.Word())
	n.retirements.bases.Adopted(retired, planned)
	n.output.News = true
}

func (n retireHost) Send(farEnd item.DeviceID, message []byte) {
	if farEnd != 0 {
		n.uplinks.Post(farEnd, wire.Orders, message)
	} else {
		n.radio.out.Add(wire.Orders, message)
	}
}

func (n retireHost) HasAir() bool {
	frames, _ := n.air.NewsRoom(n.now)
	return frames > 0
}

func (n retireHost) Words(to item.DeviceID, yield func(wire.Kind, []byte)) {
	if word := n.retirements.Word(); word != nil {
		yield(wire.Orders, word)
	}
	if word := n.retirements.bases.Word(n.now, to); word != nil {
		yield(wire.Bases, word)
	}
}

func (n retireHost) HearAfar(from string, k wire.Kind, r *wire.Reader) (shared retirement.ID) {
	talk := *r // what makes no sense here is no reason to end the link
	if k == wire.Bases {
		n.retirements.bases.HearWord(n.now, item.IDOf(from), &talk)
		return shared
	}
	if n.hearOrders(retire.Source{ID: item.IDOf(from), Far: true}, &talk); bytes.Equal(r.Rest(), n.retirements.Word()) {
		return n.retirements.Order().ID
	}
	return shared
}

func (n retireHost) Recalled() []store.Index { return n.retirements.Recalled() }

func (n retireHost) Takes(l store.Listing, sparedBy uint32) bool {
	return n.retirements.Takes(l, sparedBy)
}

func (n retireHost) SparedBy(i store.Index) uint32 { return n.retirements.SparedBy(i) }

func (n retireHost) Listed(now time.Duration, i store.Index) {
	if n.noteNewItems(); n.store.IsRetired(i) {
		n.retirements.bases.Listed(i)
	}
	if e := n.store.Entry(i); n.store.IsRetired(i) {
		n.noteVersion(i)
		n.keeper.Learned(now, i)
		n.transfers.Learned(now, transfer.Ref{Key: e.Key, Version: e.Version}, e.Deleted)
		n.holdings.touch(i)
	}
}

func (n retireHost) Mates(yield func(name string, session uint32) bool) { n.uplinks.Mates(yield) }

func (n retireHost) KeyOfMate(id item.DeviceID) [32]byte { return n.uplinks.KeyOfMate(id) }

func (n retireHost) TellRetired(to item.DeviceID, i store.Index) { n.uplinks.TellRetired(to, i) }

func (n retireHost) WantRetired(i store.Index, from item.DeviceID) { n.uplinks.WantRetired(i, from) }

func (n retireHost) Restore(i store.Index) { n.news.Restore(n.now, i) }

func (n retireHost) Forgot(i store.Index) { n.holdings.touch(i) }

func (n retireHost) WholeChanged() {
	for b := range n.store.Bodies() {
		n.holdings.touch(b.Index)
	}
	n.holdings.touchDeletions()
}

func (n retireHost) Answered(key item.Key) { n.stir(key) }

func (n retireHost) Durable(b store.Body) bool { return !n.config.InMemory && n.isOnTwoDisks(b) }

func (n retireHost) Behind() bool { return n.behind() || n.lacksOrder() }

func (n retireHost) SignedOver(key item.Key, version item.Version) (item.Version, time.Duration, bool) {
	return n.keeper.Writer.SignedOver(key, version)
}

func (n retireHost) Keeps(i store.Index) bool { return n.coveredByKeep(i) }

// Needs leaves out a keep of everything, which an export leaves behind, and the TAK server's of all chat. Those would undo every order.
func (n retireHost) Needs(i store.Index) bool {
	owner, name := n.store.Owner(i), n.store.Name(i)
	return n.holdsWhole(i) && !n.store.Entry(i).Deleted && !item.GoesEverywhere(name) && slices.ContainsFunc(n.plans.book.Plans(), func(p plan.Plan) bool {
		return p.Kind != plan.Forecast && p.Selection != plan.Selection{} && p.Covers(owner, name, n.store.Place(i))
	})
}

func (n retireHost) TellMate(to item.DeviceID, message []byte) { n.tellFar(to, message) }

func (n retireHost) Neighbours() int { return len(n.links.Neighbours()) }

func (n retireHost) Revokes(device string, key [32]byte) bool {
	return n.revocations.List().Revokes(device, key)
}
