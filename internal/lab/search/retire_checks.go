package search

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/check"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/retirement"
	"example.com/cairn/internal/storage/store"
)

// answerAge is how old a base's answer may be when a handheld acts on it, with the time until that is reported.
const answerAge = 8 * time.Second

// decree is an order that the office wants.
type decree struct {
	selection   core.Retiring
	base, taker int
	delay       time.Duration // from its signing until the taker gets it

	planning *core.RetirePlanning
	node     *core.Node // that drafts it
	signed   []byte
	giveAt   time.Duration
}

// office plays the orders one at a time, and holds what the devices give up for them against the disks.
type office struct {
	*game
	current    *decree
	signed     []*retirement.Order
	pins       map[int]map[item.Key]item.Version // that a device has reported in its present run
	highest    map[item.Key]item.Version         // that any has pinned
	baseLostAt time.Duration
}

func watchOffice(g *game) *office {
	o := &office{game: g, pins: map[int]map[item.Key]item.Version{}, highest: map[item.Key]item.Version{}, baseLostAt: -answerAge}
	if !g.plan.Retire {
		return o
	}
	onFault, onHoldings := g.OnFault, g.OnHoldings
	g.OnFault = func(device int, kind string) {
		o.noteFault(device, kind)
		onFault(device, kind)
	}
	g.OnHoldings = func(device int, holdings []core.Holding) {
		if o.checkGivenUp(device, holdings); onHoldings != nil {
			onHoldings(device, holdings)
		}
	}
	return o
}

func (o *office) noteFault(device int, kind string) {
	if kind == record.Kill {
		delete(o.pins, device)
	} else if slices.Contains(o.plan.bases, device) && (kind == string(scenario.Wipe) || kind == string(scenario.Rollback)) {
		o.baseLostAt = o.Now()
	}
}

func (o *office) draft(wanted *decree) {
	if o.current != nil || wanted.signed != nil {
		return
	}
	if planning, err := o.PlanRetirement(wanted.base, wanted.selection); err == nil {
		o.current, wanted.planning, wanted.node = wanted, planning, o.Node(wanted.base)
	}
}

func (o *office) step() {
	switch c := o.current; {
	case c == nil:
	case c.signed != nil && o.Now() >= c.giveAt, c.signed != nil && o.Now() >= o.plan.Storm:
		_ = o.GiveOrder(c.taker, c.signed) // its device may be off, and the order then stays in a drawer
		o.current = nil
	case c.signed != nil:
	case c.planning.Draft.Text != nil && o.Now() < o.plan.Storm:
		c.signed, c.giveAt = o.Office.SignOrder(c.planning.Draft.Text), o.Now()+c.delay
		signed, _ := retirement.Decode(c.planning.Draft.Text) // or no device takes it, which the count shows
		o.signed, o.plan.retired = append(o.signed, signed), o.plan.retired+c.planning.Draft.Versions
	case c.planning.Done || o.Node(c.base) != c.node:
		o.current = nil
	}
}

// rotAtRest damages one of a base's pins that an order covers.
func (o *office) rotAtRest(base, n int) {
	files, _ := store.BodyFiles(o.Disk(base)) // a fake disk always lists
	files = slices.DeleteFunc(files, func(f store.BodyFile) bool {
		_, isItem := o.ItemOf(f.Key)
		return !isItem || f.Role != store.Pinned || !o.covers(f.Key, f.Version)
	})
	if len(files) > 0 && o.Now() < o.plan.Storm {
		o.Spoil(base, files[n%len(files)].Name, false)
		o.rotten = append(o.rotten, base)
	}
}

// watchWrite makes sure that a write which is first sent to an owner that has an order does not fall under that.
func (o *office) watchWrite(call *sim.Call) {
	node := o.Node(int(call.Device))
	if len(o.signed) == 0 || node == nil {
		return
	}
	had, it := node.Order(), int(call.Item)
	o.when(call, func() {
		if call.Outcome == record.Saved && had.Covers(item.IDOf(o.Owner(it)), o.Items[it].Name, item.KeyOf(o.Owner(it), o.Items[it].Name), item.Version(call.Version)) {
			o.flag(check.Converged, "signed-under-order", int(call.Device), it, "saves version %d, which its order %d covers", call.Version, had.Serial)
		}
	})
}

// covers reports whether some order retires a version.
func (o *office) covers(key item.Key, version item.Version) bool {
	n, _ := o.ItemOf(key)
	return slices.ContainsFunc(o.signed, func(signed *retirement.Order) bool {
		return signed.Covers(item.IDOf(o.Owner(n)), o.Items[n].Name, key, version)
	})
}

// checkGivenUp makes sure that the pin of a retired version goes only while two other cards have it, or a higher one, pinned and synced.
// Unlike for other releases, a lost disk is no excuse, unless it is a base's and was lost while the answer was on its way.
func (o *office) checkGivenUp(device int, holdings []core.Holding) {
	if o.pins[device] == nil {
		o.pins[device] = map[item.Key]item.Version{}
	}
	for _, h := range holdings {
		was := o.pins[device][h.Key]
		if delete(o.pins[device], h.Key); h.Pinned {
			o.pins[device][h.Key], o.highest[h.Key] = h.Version, max(o.highest[h.Key], h.Version)
		}
		atBase := func(base int) bool { return o.pins[base][h.Key] == was }
		if h.Pinned || was == 0 || was < o.highest[h.Key] || h.Version > was || o.Now() < o.baseLostAt+answerAge || o.wasSpoilt(device) ||
			!o.covers(h.Key, was) && !slices.ContainsFunc(o.plan.bases, atBase) {
			continue
		}
		var keepers []int
		for other := range o.Devices() {
			if other != device && o.cardOf(other).covers(h.Key, was) {
				keepers = append(keepers, other)
			}
		}
		if n, _ := o.ItemOf(h.Key); len(keepers) < 2 {
			o.flag(check.Survives, "retired-too-soon", device, n, "gives up version %d, which only %v keep", was, keepers)
		}
	}
}

// wasSpoilt reports whether a device may have lost a pin, and not given it up.
func (o *office) wasSpoilt(device int) bool {
	return slices.Contains(o.rotten, device) || slices.ContainsFunc(o.plan.Faults, func(f scenario.Fault) bool {
		return f.Device == device && f.At <= o.Now() && (f.Kind == scenario.Damage || f.Kind == scenario.Lose)
	})
}

// checkOnBothBases makes sure that what one base has pinned of a retired version the other has too, after any lost disk.
func (o *office) checkOnBothBases() {
	for at, base := range o.plan.bases {
		mate := o.plan.bases[1-at]
		card := o.cardOf(mate)
		for _, key := range slices.Sorted(maps.Keys(o.pins[base])) {
			if version := o.pins[base][key]; version == o.highest[key] && o.isOnNoHandheld(key, version) && !card.covers(key, version) {
				n, _ := o.ItemOf(key)
				o.flag(check.Survives, "on-one-base", mate, n, "has not pinned version %d, which the handhelds have left to the bases", version)
			}
		}
	}
}

// isOnNoHandheld leaves out the owner, whose pin of such a version nobody counts on.
func (o *office) isOnNoHandheld(key item.Key, version item.Version) bool {
	n, _ := o.ItemOf(key)
	for device, pins := range o.pins {
		if pins[key] == version && device != o.Items[n].Owner && !slices.Contains(o.plan.bases, device) {
			return false
		}
	}
	return o.covers(key, version)
}

// checkRetired follows the calm. All devices must have one order, and no pin may still wait for the bases.
// Each item is then read at both bases, before any handheld's read has it recalled. The checker judges those answers.
func (o *office) checkRetired() {
	if !o.plan.Retire {
		return
	}
	latest := o.Node(o.plan.bases[0]).Status(o.Clock(o.plan.bases[0])).Retirement.Order
	for device := range o.running {
		if r := o.Node(device).Status(o.Clock(device)).Retirement; r.Order != latest || r.Unconfirmed > 0 {
			o.flag(check.Converged, "order-not-obeyed", device, -1, "has order %d of %d, and %d retired pins", r.Order, latest, r.Unconfirmed)
		}
	}
	o.checkOnBothBases()
	for n := range o.audited {
		for _, base := range o.plan.bases {
			o.audit(base, n)
		}
	}
}
