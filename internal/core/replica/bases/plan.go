package bases

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/core/catalog/retire"
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/retirement"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// A version that is not confirmed is tried so often, since its chunks may still be syncing.
	planRounds, planPause = 3, time.Second
	// A number further ahead of the clock is not retired, or all of its owner's later writes would have to pass it.
	mostAhead = 24 * time.Hour
	examples  = 10
)

// Reasons why no order is drafted.
var (
	ErrNoBase   = errors.New("this device is no base: orders are drafted on one that is enrolled as NAME@" + item.AllSites)
	ErrNoMate   = errors.New("no second base is linked to this one, and only what two bases have confirmed can be retired")
	ErrNotReady = errors.New("the two bases are still catching up, with the sites or with each other; try again once their status shows no risk")
	ErrAtMate   = errors.New("only the other base has the draft of an order that has not come back signed, and the next must include that; give it on that base")
	ErrChanged  = errors.New("a base has restarted, or another order or plan has come meanwhile; try again")
)

// Selection says what to retire. A version must meet all of it.
type Selection struct {
	Owners    []string // none stands for all
	Prefix    string
	OlderThan time.Duration
	StandDown bool // the owners' crews have gone home
	// AtWork are the devices that are heard of now, or have been since they were stood down. That ends an earlier order's standing down.
	AtWork []item.DeviceID
	// HeardAt has when each device was last heard of. Its earlier news has come the same way, which a courier's file does not show.
	HeardAt map[item.DeviceID]time.Duration
	// Final says that the draft is to be signed. The bases note its plan, by which they will know the order.
	Final bool
}

// Draft is what an order would do.
type Draft struct {
	Text   []byte // for the office to sign; nil unless it is final, and changes something
	Serial uint32
	Mate   string

	Versions, Deletions int // that it retires. The second are among the first
	Bytes               int64
	Owners              int
	Examples            []string

	// These are selected, and stay.
	Records, Kept, Unconfirmed, Displaced int
}

// Planning is a draft that is under way.
type Planning struct {
	Done  bool
	Draft Draft
	Err   error
}

type planning struct {
	*Planning
	Selection
	after           retirement.ID
	session         uint32
	round           *round
	rounds          int
	beganAt, nextAt time.Duration
	again           []store.Index
	confirmed       map[store.Index]item.Version
	drafted         bool
	wall            time.Time // at beganAt
}

// Plan begins a draft in place of any other. The steps that follow bring it to its end.
func (b *Bases) Plan(now time.Duration, wall time.Time, s Selection) (*Planning, error) {
	mate, session := b.firstMate()
	switch b.now = now; {
	case !b.isBase:
		return nil, ErrNoBase
	case mate == "":
		return nil, ErrNoMate
	case !b.Book.IsWhole() || !b.mirrorOf(item.IDOf(mate)).mateIsWhole || b.Host.Behind():
		return nil, ErrNotReady
	}
	b.endPlan(ErrChanged)
	p := &planning{Planning: &Planning{Draft: Draft{Mate: mate}}, Selection: s, beganAt: now, wall: wall, after: b.Book.Order().ID, session: session, confirmed: map[store.Index]item.Version{}}
	highest := min(item.Version(max(wall.Add(mostAhead).Unix(), 0))<<item.VersionRandomBits, item.MaxUnsignedVersion/2)
	for i := range store.Index(b.Store.Len()) {
		switch e := b.Store.Entry(i); {
		case !b.Store.IsNews(i) || !b.selects(s, i):
		case retirement.NeverRetired(b.Store.Name(i)), item.IsPackageMark(b.Store.Name(i)), item.IsUrgent(b.Store.Type(i)) && !e.Deleted:
			p.Draft.Records++
		case b.Host.Keeps(i) && !e.Deleted:
			p.Draft.Kept++
		case b.Holder.Displaced(e.Key) != 0:
			p.Draft.Displaced++
		case e.Version > highest:
			p.Draft.Unconfirmed++
		default:
			p.again = append(p.again, i)
		}
	}
	b.plan = p
	return p.Planning, nil
}

func (b *Bases) selects(s Selection, i store.Index) bool {
	return b.provenAge(i) >= s.OlderThan && strings.HasPrefix(b.Store.Name(i), s.Prefix) &&
		(len(s.Owners) == 0 || slices.Contains(s.Owners, b.Store.Owner(i)))
}

// provenAge leaves out what only a wall clock has told, which may have jumped while a device was off.
func (b *Bases) provenAge(i store.Index) time.Duration {
	age, guess := b.now-b.Store.Entry(i).SavedAt, b.Store.Guess(i)
	switch counted := age.Milliseconds() - int64(guess); {
	case !guess.OnWallClock():
		return age
	case counted < 0: // it does not tell how much of the age is a clock's
		return min(age, b.now-b.Holder.StartedAt)
	default:
		return time.Duration(counted) * time.Millisecond
	}
}

func (b *Bases) endPlan(err error) {
	if p := b.plan; p != nil {
		p.Done, p.Err, b.plan = true, err, nil
	}
}

func (b *Bases) stepPlan() {
	p := b.plan
	if p == nil {
		return
	}
	switch mate, session := b.firstMate(); {
	case mate == "":
		b.endPlan(ErrNoMate)
	case mate != p.Draft.Mate || session != p.session || b.Book.Order().ID != p.after, p.drafted && b.now > p.nextAt:
		b.endPlan(ErrChanged)
	case p.drafted:
	case p.round != nil:
		if b.advance(p.round) {
			p.round, p.nextAt = nil, b.now+planPause
		}
	case len(p.again) == 0 || p.rounds == planRounds:
		b.draft(p)
	case b.now >= p.nextAt:
		p.round = &round{left: p.again, ask: b.confirm, claim: func(i store.Index) (claim, bool) { return b.planClaim(p, i) }, take: p.take}
		p.again, p.rounds = nil, p.rounds+1
		b.advance(p.round)
	}
}

func (b *Bases) planClaim(p *planning, i store.Index) (claim, bool) {
	e := b.Store.Entry(i)
	c := claim{key: e.Key, version: e.Version}
	if p.Final {
		c.stake = aName
	}
	return c, b.selects(p.Selection, i) && e.SavedAt <= p.beganAt // it may have been edited
}

func (p *planning) take(i store.Index, c claim, v verdict) {
	if v == kept {
		p.confirmed[i] = c.version
	} else {
		p.again = append(p.again, i)
	}
}

// draft sets limits that cover what is confirmed, and spares all below them that is not.
func (b *Bases) draft(p *planning) {
	// It goes over a draft that may be signed, and spares what only that selected. As its rival, it would bring back what that has outdated.
	d, next := &p.Draft, cmp.Or(b.Book.Pending(), b.Book.Order()).Next(b.Holder.NewToken())
	next.StoodDown = b.Book.Order().Next(0).StoodDown
	goes := func(i store.Index) bool {
		e := b.Store.Entry(i)
		return p.confirmed[i] == e.Version && b.Holder.Displaced(e.Key) == 0
	}
	b.setLimits(p, next, slices.DeleteFunc(slices.Sorted(maps.Keys(p.confirmed)), func(i store.Index) bool { return !goes(i) }))
	for i := range store.Index(b.Store.Len()) {
		switch e := b.Store.Entry(i); {
		case !b.Store.IsNews(i):
		case e.Version > next.UpTo(e.OwnerID, b.Store.Name(i)):
			if goes(i) {
				d.Unconfirmed++
			}
		case goes(i):
			next.Sums[e.OwnerID] ^= item.VersionHash(e.Key, e.Version)
			b.count(d, i)
		default:
			next.Spared[e.Key] = e.Version
		}
	}
	next.Totals = retire.Totals(next, b.Store)
	for _, id := range p.AtWork {
		delete(next.StoodDown, id)
	}
	for _, owner := range p.Owners {
		if p.StandDown {
			next.StandDown(item.IDOf(owner))
		}
	}
	d.Serial, d.Owners, d.Unconfirmed = next.Serial, len(next.Sums), d.Unconfirmed+len(p.again)
	text, err := next.Encode()
	if err != nil || !p.Final || d.Versions == 0 && !p.StandDown {
		b.endPlan(err)
		return
	}
	p.drafted, p.nextAt = true, b.now+answerWithin
	b.callMate(b.mate(), opPlan, func(w *wire.Writer) {
		p.after.Write(w)
		w.Fixed(next.Plan, 8)
		w.Uint(uint64(next.Serial))
	}, func(r *wire.Reader) {
		switch agrees, drafts := holding.ReadFlag(r), r.More() && holding.ReadFlag(r); {
		case b.plan != p:
		case drafts:
			b.endPlan(ErrAtMate)
		case !agrees:
			b.endPlan(ErrNotReady)
		case r.More() && holding.ReadFlag(r):
			b.copyDraft(p, next.Plan, text, 0)
		default: // an earlier release keeps no copy
			b.giveOut(p, next.Plan, text)
		}
	})
}

// giveOut ends a draft that the mate has agreed to, once this base would remember it.
func (b *Bases) giveOut(p *planning, plan uint64, text []byte) {
	b.Book.NotePlan(plan)
	noted := b.Book.NoteDraft(text)
	b.Holder.AfterFlush(func(err error) {
		if err = cmp.Or(noted, err); b.plan == p && err == nil {
			p.Draft.Text = text
		}
		if b.plan == p {
			b.endPlan(err)
		}
	})
}

func (b *Bases) count(d *Draft, i store.Index) {
	e := b.Store.Entry(i)
	if d.Versions, d.Bytes = d.Versions+1, d.Bytes+int64(e.Size); e.Deleted {
		d.Deletions++
	} else if len(d.Examples) < examples {
		d.Examples = append(d.Examples, b.Store.Owner(i)+"/"+b.Store.Name(i))
	}
}
