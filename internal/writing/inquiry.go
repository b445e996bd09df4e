package writing

import (
	"slices"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	// A device takes part in so many inquiries at once. Those who call it for another must wait.
	MaxInquiries = 32
	// An inquiry ends everywhere inquireFor after its owner began it, and is begun again if a write still waits. A "no" counts for trustedFor.
	InquireFor, trustedFor = time.Minute, 30 * time.Second
	// After a start a device does not know its neighbours. It waits for a round of beacons, and until
	// NewFor it also calls on anyone who hears, for callAnyoneFor, since a beacon may be lost.
	beaconRound, NewFor, callAnyoneFor = 3500 * time.Millisecond, 20 * time.Second, time.Second
	// Each neighbour spreads the turns by this much, so that one device's call serves for all who hear it.
	spreadPerNeighbour = 4 * time.Millisecond
	// Calls slow down, since whoever has not answered the first few has mostly gone.
	slowestCall, belowLostAfter = 2 * time.Second, 10 * time.Second
	// A neighbour that is not steady is called this often, in case it has only been unlucky. A steady one is called until it answers, or is a neighbour no more.
	callsIfUnsteady = 6
	// Over a poor link, a device lets this many calls pass before it joins, and others as many before they answer for it.
	poorCallsLetPass = 2
)

// inquiries ask a whole island whether it knows of some writes. Silence proves nothing, so this is an echo: a device
// that is called joins under its caller, calls those of its neighbours that nobody else has called until they
// answer, and says that it is done once all who joined under it are.
type inquiries struct {
	*holding.Device
	lists    *holding.Lists
	partners *holding.Partners
	list     []*inquiry
	Unasked  []Question
	cleared  map[Question]time.Duration // that nobody knew of, and until when that counts
}

// Question names a write. Its owner adds the item's highest version, since the news of another shows that the island has changed.
type Question struct {
	holding.VersionID
	mark item.Mark
}

// part is how far a device has got in an inquiry.
type part byte

const (
	aside   part = iota // it has not been called
	working             // it waits for a neighbour
	done
	broken // it has lost touch with a device that joined under it, or the answer is no longer wanted
)

// participant is a device's place in an inquiry.
type participant struct {
	id, parent item.DeviceID // the owner is its own parent
	part       part
}

type inquiry struct {
	participant // this device
	token       uint64
	questions   []Question
	found       []history.Entry // for each, the write's entry or the zero one
	others      map[item.DeviceID]*acquaintance
	below       []item.DeviceID // those that work under this device
	vouched     []item.DeviceID // those that have joined, and that a neighbour calls in vain
	poorCalls   int             // that it has let pass
	answered    bool            // some device has joined under this one
	owed        bool            // it has been called, and has yet to answer

	began, endsAt, joinedAt, sendAt, callAt, toldAt, wantedAt time.Duration
}

// acquaintance is what one device knows of another in an inquiry.
type acquaintance struct {
	participant
	heardAt       time.Duration
	due           bool // it was a neighbour when this device joined
	steady        bool // it has been a steady neighbour: the answers that a jam takes soon make a link seem poor
	spoke         bool // in this inquiry
	claimed       bool // another device has undertaken to call it
	calls, inVain int  // by this device, and by others since it was last heard of
}

func (q *inquiry) other(id item.DeviceID) *acquaintance {
	if q.others[id] == nil {
		holding.SetBounded(q.others, id, &acquaintance{})
	}
	return q.others[id]
}

// isCleared reports whether the whole island has lately been found not to know a write.
func (in *inquiries) isCleared(asked Question) bool {
	until, cleared := in.cleared[asked]
	return cleared && in.Now < until
}

// ask is called for as long as a write waits for the answer. If that is yes, the write is then in its list.
func (in *inquiries) ask(asked Question) {
	if own := in.own(); own != nil && slices.Contains(own.questions, asked) {
		own.wantedAt = in.Now
	} else if own == nil && len(in.Unasked) < questionsPerInquiry {
		in.Unasked = append(in.Unasked, asked)
	}
}

// own returns the inquiry that this device has under way, or nil. One at a time bounds the air that a loss can take.
func (in *inquiries) own() *inquiry {
	return holding.First(in.list, func(q *inquiry) bool { return q.parent == in.Self && q.part == working })
}

// add looks the questions up. It returns nil if there is no room.
func (in *inquiries) add(token uint64, questions []Question, left time.Duration) *inquiry {
	if len(in.list) >= MaxInquiries {
		idle := holding.First(in.list, func(q *inquiry) bool { return q.part != working })
		if idle == nil {
			return nil
		}
		in.list = holding.Without(in.list, idle)
	}
	q := &inquiry{
		participant: participant{id: in.Self}, token: token, questions: questions, found: make([]history.Entry, len(questions)),
		others: map[item.DeviceID]*acquaintance{}, began: in.Now, endsAt: in.Now + left, sendAt: wire.Never, toldAt: wire.LongAgo, wantedAt: in.Now,
	}
	for n, asked := range questions {
		list := in.lists.Of[asked.Key]
		if at := slices.IndexFunc(list, func(e history.Entry) bool { return e.Mark == asked.mark }); at >= 0 {
			q.found[n] = list[at]
		}
		if i, known := in.Store.Find(asked.Key); known && len(list) > 0 && !in.Owns(i) {
			in.partners.AskToCompare(in.Store.Entry(i).OwnerID) // it needs the whole list
		}
	}
	in.list = append(in.list, q)
	return q
}

func (in *inquiries) step() {
	// One that is over here is remembered until its end, or a straggler's call would begin it again.
	in.list = slices.DeleteFunc(in.list, func(q *inquiry) bool { return in.Now >= q.endsAt })
	if len(in.Unasked) > 0 {
		if q := in.add(in.NewToken(), in.Unasked, InquireFor); q != nil {
			q.parent, q.part, q.joinedAt, q.callAt = in.Self, working, in.Now, in.Now
			in.Counters["inquiries"]++
		}
		in.Unasked = nil
	}
	for _, q := range in.list {
		var missing []item.DeviceID
		if q.part == working {
			if missing = in.advance(q); q.part != working && q.parent != in.Self {
				in.owe(q)
			}
		}
		if at := in.Host.MaySayAt(wire.OfInquiries); at > in.Now {
			if in.WakeBy(at); in.isLooking(q) {
				q.began = in.Now // it has yet to call on anyone
			}
			continue
		}
		if q.part == working && in.Now >= q.callAt {
			in.call(q, missing)
		} else if in.Now >= q.sendAt && (q.owed || len(q.vouched) > 0) {
			in.tell(q, inquiryReport{})
		} else if in.Now >= q.sendAt {
			q.sendAt = wire.Never
		}
		if in.WakeBy(q.sendAt); q.part == working {
			in.WakeBy(q.callAt)
		}
	}
}

// owe has this device say its part at the next step.
func (in *inquiries) owe(q *inquiry) { q.owed, q.sendAt = true, in.Now }

func (in *inquiries) spread() time.Duration {
	return spreadPerNeighbour * time.Duration(len(in.Host.Neighbours()))
}

func (in *inquiries) isLooking(q *inquiry) bool {
	return in.Now < in.StartedAt+beaconRound || in.Now < min(in.StartedAt+NewFor, q.began+callAnyoneFor)
}

// advance ends this device's part if it can, and else returns the neighbours whose answers it lacks.
func (in *inquiries) advance(q *inquiry) (missing []item.DeviceID) {
	isNew, unanswered := in.Now < in.StartedAt+NewFor, q.parent == in.Self && !q.answered
	for _, n := range in.Host.Neighbours() {
		o := q.other(n.ID)
		if q.toldAt < q.joinedAt || in.isLooking(q) || unanswered { // any other has come since
			o.due = o.due || n.Steady || n.Near || isNew || unanswered
		}
		o.steady = o.steady || n.Steady || isNew && o.spoke
		if o.due && o.part == aside && (!o.claimed || o.calls > 0 && o.steady) && (o.steady || o.calls < callsIfUnsteady || unanswered) {
			missing = append(missing, n.ID)
		}
	}
	open := func(asked Question) bool { return in.lists.Gaps.MayBeRepeated(asked.Key) } // so its client may try again
	lost := func(id item.DeviceID) bool {
		last, _, _, _ := in.Host.Word(id) // busy air can drown its answers for longer than that
		return q.other(id).part == broken || in.Now > max(q.other(id).heardAt, last)+belowLostAfter
	}
	switch {
	case !slices.Contains(q.found, history.Entry{}):
		q.part = done
	case slices.ContainsFunc(q.below, lost), q.parent != in.Self && q.other(q.parent).part > working:
		q.part = broken
	case q.parent == in.Self && in.Now > q.wantedAt+holding.ReviewEvery && !slices.ContainsFunc(q.questions, open): // a list has settled it
		q.part = broken
		in.owe(q)
	case len(missing)+len(q.below) == 0 && !in.isLooking(q) && !unanswered:
		q.part = done
		for n, asked := range q.questions {
			if q.parent == in.Self && q.found[n].Version == 0 {
				holding.SetBounded(in.cleared, asked, in.Now+trustedFor)
				in.Counters["questions_cleared"]++
			}
		}
	}
	return missing
}

// call names the neighbours that have not answered, and those below that have not been heard since the last call.
func (in *inquiries) call(q *inquiry, missing []item.DeviceID) {
	var r inquiryReport
	for _, id := range missing[:min(len(missing), namesPerMessage)] {
		if q.other(id).calls++; q.other(id).steady && in.Peer(id).Quality >= holding.GoodLink { // or it would keep better placed devices from calling
			r.claimed = append(r.claimed, id)
		} else {
			r.called = append(r.called, id)
		}
	}
	for _, id := range q.below {
		if q.other(id).heardAt < q.toldAt && len(r.called) < namesPerMessage {
			r.called = append(r.called, id)
		}
	}
	if in.isLooking(q) {
		r.called = append(r.called, holding.Anyone)
	}
	in.tell(q, r)
	q.callAt = in.After(min(max(holding.UrgentRetry+in.spread(), (in.Now-q.began)/2, in.Host.Patience()), slowestCall))
}

// tell says how far this device has got.
func (in *inquiries) tell(q *inquiry, r inquiryReport) {
	r.left, r.questions, r.found, r.members = q.endsAt-in.Now, q.questions, q.found, []participant{q.participant}
	for _, id := range q.vouched {
		r.members = append(r.members, q.other(id).participant)
	}
	q.toldAt, q.vouched, q.owed, q.sendAt = in.Now, nil, false, wire.Never
	w := r.append(holding.Message(holding.OpInquiry, holding.Anyone, q.token))
	in.Host.Send(w)
	in.Host.Said(wire.OfInquiries, 1, len(w))
}

func (in *inquiries) hear(m *holding.Heard) {
	r := readInquiryReport(&m.Reader)
	if !m.OK() || len(r.members) == 0 || r.members[0].id != m.From {
		return
	}
	q := holding.First(in.list, func(q *inquiry) bool { return q.token == m.Token })
	if q == nil && r.left > 0 {
		q = in.add(m.Token, r.questions, r.left)
	}
	if q == nil || len(r.found) != len(q.found) {
		return
	}
	if in.merge(q, r.found) && r.members[0].parent == m.From && r.members[0].part == working {
		in.owe(q) // the owner may hear of a find over a link that it does not count on
	}
	q.other(m.From).spoke = true
	for _, other := range r.members {
		in.note(q, other)
	}
	named := slices.Concat(r.claimed, r.called)
	answers := q.part != aside && slices.Contains(named, in.Self)
	for n, id := range named {
		switch {
		case id == in.Self && answers: // after a turn, since one device can answer for all
			q.owed, q.sendAt = true, min(q.sendAt, in.Now+wire.Between(in.Rand, 0, 4*spreadPerNeighbour*time.Duration(len(named)-1)))
		case id == in.Self:
			in.join(q, m.From)
		case id == holding.Anyone && q.part == aside && q.poorCalls == 0:
			in.owe(q)
		case id != holding.Anyone:
			in.overhear(q, q.other(id), m.From, n < len(r.claimed), answers)
		}
	}
}

// join takes a call. A device would rather join over a good link, since all beyond it hangs on that one.
func (in *inquiries) join(q *inquiry, caller item.DeviceID) {
	if q.poorCalls < poorCallsLetPass && in.Peer(caller).Quality < holding.GoodLink {
		q.poorCalls++
		return
	}
	// Its first call, or the word that it is done, is its answer.
	q.parent, q.part, q.joinedAt, q.callAt = caller, working, in.Now, in.Now+wire.Between(in.Rand, 0, in.spread())
}

// overhear takes a call on another device. Anybody may tell its parent that it has ended, since that stays true.
func (in *inquiries) overhear(q *inquiry, o *acquaintance, caller item.DeviceID, claims, answers bool) {
	if o.claimed = o.claimed || claims; o.part == aside || o.parent == caller && o.part == working {
		return
	}
	if o.inVain++; (answers || o.inVain > poorCallsLetPass) && len(q.vouched) < namesPerMessage {
		q.vouched, q.sendAt = append(holding.Without(q.vouched, o.id), o.id), min(q.sendAt, in.Now+holding.UrgentRetry+wire.Between(in.Rand, 0, in.spread()))
	}
}

// note takes word of a device that has joined.
func (in *inquiries) note(q *inquiry, p participant) {
	if p == q.participant && q.toldAt >= q.joinedAt && q.part != aside && q.sendAt > in.Now {
		q.owed = false
	}
	if p.id == in.Self || p.part == aside {
		return
	}
	o := q.other(p.id)
	q.answered = q.answered || p.parent == in.Self
	if o.inVain, o.heardAt, q.vouched = 0, in.Now, holding.Without(q.vouched, p.id); o.part > working {
		return
	}
	if o.parent == in.Self && p.parent != in.Self { // it has restarted, and may have joined under one of its own
		p.parent, p.part = in.Self, broken
	}
	if o.participant, q.below = p, holding.Without(q.below, p.id); p.parent == in.Self && p.part != done {
		q.below = append(q.below, p.id)
	}
}

// merge takes what another device has found, and reports whether this one has found more.
func (in *inquiries) merge(q *inquiry, found []history.Entry) (knowsMore bool) {
	for n, e := range found {
		if e.Version == 0 {
			knowsMore = knowsMore || q.found[n].Version != 0
		} else if q.found[n] = e; q.parent == in.Self {
			in.lists.Add(q.questions[n].Key, e)
			in.lists.OnFilled(q.questions[n].Key)
		}
	}
	return knowsMore
}
