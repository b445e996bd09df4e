package uplink

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
	"example.com/cairn/internal/storage/store"
)

const (
	// standingEvery is how often each end says how far behind it is. It does so every alarmEvery while there is more to say.
	standingEvery, alarmEvery = 4 * time.Second, time.Second
	// A far end that has been owed news for heedWithin may be in doubt for just that, and its claims may be about that for echoesFor after.
	heedWithin, echoesFor = 10 * time.Second, 30 * time.Second
	// A link on which news has waited for lagsAfter counts as slow for lagsFor.
	lagsAfter, lagsFor = 2 * time.Second, time.Minute
	// nearDoubt is when news is so late that the far end must not learn of it some seconds later still.
	nearDoubt = 35 * time.Second
	// levelWithin is how long a starting device waits for a far end that is starting too.
	levelWithin = 10 * time.Second
	// surveyEvery is how often guessed ages are shown to a far end that has fewer.
	surveyEvery = 10 * time.Second
)

// standing is what the two ends tell each other of their backlogs.
type standing struct {
	toldAt   time.Duration
	toldOwed bool // the last one said that the far end was owed news
	alarmed  bool
	heedFrom time.Duration // when the far end's claims can no longer be about news that it was owed
	lagsTo   time.Duration // until when the link counts as slow
	surveyAt time.Duration
	toCome   int // notices, as the far end last said
}

// A standing says whether some of the far end's own items may be among the news, and whether it names the oldest of that news.
// With the first comes the sum of those items' versions, so that a far end which has them all need not wait for the comparison.
// A starting device that has another sum, and is still kept waiting, wants those items told first.
const owesOwnFlag, witnessFlag, wantsOwnFlag = 1, 2, 4

func (s *standing) dueAt(l *link) time.Duration {
	switch {
	case l.far == nil && l.backlog == nil:
		return l.heardAt + stallAfter + time.Millisecond
	case s.toldOwed && l.backlog.owedFor(s.toldAt) == 0: // a starting device waits for this
		return s.toldAt
	case l.far == nil || s.alarmed:
		return max(s.toldAt, l.openedAt) + alarmEvery
	}
	return s.toldAt + standingEvery
}

// Tick has a doubt told without delay, and so the news that a starting device waits for. It is called about once a second.
func (u *Uplinks) Tick(now time.Duration) {
	u.reviewBase()
	u.reviewCallers(now)
	for l := range u.working {
		p := l.backlog.oldest()
		if p != nil && p.waited(now) > lagsAfter {
			l.standing.lagsTo = now + lagsFor
		}
		l.standing.alarmed = u.News.OwesClaims(l.far) || u.News.Lacking(now, l.far) || p != nil && p.waited(now) > nearDoubt || now < l.openedAt+levelWithin
	}
}

func (u *Uplinks) tellStanding(l *link, d *draft) {
	owed := l.backlog.owedFor(u.now)
	l.standing.toldAt, l.standing.toldOwed = u.now, owed > standingEvery
	var flags uint64
	if l.backlog.owesOwn() {
		flags |= owesOwnFlag
	}
	if l.far != nil && l.far.OwesOwn && !u.News.Level() && u.now > u.News.StartedAt()+levelWithin {
		flags |= wantsOwnFlag
	}
	oldest := l.backlog.oldest()
	if oldest != nil && oldest.waited(u.now) > standingEvery {
		flags |= witnessFlag
	}
	var w wire.Writer
	w.Age(owed, time.Millisecond)
	w.Uint(uint64(l.backlog.size()))
	if w.Uint(flags); flags&owesOwnFlag != 0 {
		w.Fixed(uint64(u.Store.Sum(l.id)), 4)
	}
	if flags&witnessFlag != 0 {
		u.News.AppendWitness(&w, oldest.index, oldest.waited(u.now))
	}
	fields := u.News.AppendState(u.now, &w, l.far)
	if l.backlog.compared && owed > standingEvery {
		fields += u.tellOwed(l)
	}
	d.Message(wire.Message{Kind: wire.Kind(kindStanding), Payload: w, Fields: fields})
}

// Further fields of a standing have the owners of the news that is owed, and from a base those of them whose home is the van's.
const tagOwed, tagOwedOfSite field.Tag = 41, 46

func (u *Uplinks) tellOwed(l *link) (fields field.List) {
	var all, ofSite wire.Writer
	owners := u.ownersOwed(l.backlog, "")
	owners.Write(&all)
	fields = fields.With(tagOwed, string(all))
	if _, named := owners.List(); !named && item.IsBase(u.Identity.Device) && item.HomeOf(l.Peer.Device) != "" {
		u.ownersOwed(l.backlog, item.HomeOf(l.Peer.Device)).Write(&ofSite)
		fields = fields.With(tagOwedOfSite, string(ofSite))
	}
	return fields
}

// ownersOwed returns those with a home, or all if that is empty.
func (u *Uplinks) ownersOwed(b *backlog, home string) (owners claims.Owners) {
	for p := range b.owed {
		if owner := u.Store.Entry(p.index).OwnerID; !owners.Has(owner) && (home == "" || item.HomeOf(u.Store.Owner(p.index)) == home) {
			if owners = owners.Or(claims.Of(owner)).Within(claims.MaxListed); owners.IsAll() {
				return owners
			}
		}
	}
	return owners
}

func (u *Uplinks) hearStanding(l *link, sentAt time.Duration, r *wire.Reader, fields field.List) {
	owed, s := r.Age(time.Millisecond), &l.standing
	s.toCome = int(r.Uint(math.MaxInt32))
	flags := r.Uint(owesOwnFlag | witnessFlag | wantsOwnFlag)
	l.far.OwesOwn = flags&owesOwnFlag != 0 && uint32(r.Fixed(4)) != u.Store.Sum(u.Identity.DeviceID)
	u.News.HearWitness(sentAt, l.far, r, flags&witnessFlag != 0)
	if l.backlog.owedFor(u.now) >= heedWithin {
		s.heedFrom = u.now + echoesFor
	}
	if value, found := fields.Value(tagOwed); found {
		owners := wire.NewReader([]byte(value))
		l.far.Owes(sentAt, claims.ReadOwners(&owners))
	}
	if value, found := fields.Value(tagOwedOfSite); found {
		owners := wire.NewReader([]byte(value))
		l.far.OwesOfSite(sentAt, claims.ReadOwners(&owners))
	}
	theirs := u.News.HearState(u.now, sentAt, l.far, r, fields, owed, u.now >= s.heedFrom)
	if !r.OK() {
		return
	}
	if u.reviewFilling(l, owed); flags&wantsOwnFlag != 0 {
		u.listOwn(l.backlog)
	}
	if theirs.Settled || u.now > l.openedAt+levelWithin {
		u.News.LevelWith(u.now, sentAt, l.far)
	}
	if theirs.Surer && u.now >= s.surveyAt {
		s.surveyAt = u.now + surveyEvery
		for _, i := range u.guessedAges() {
			if u.Store.IsNews(i) && u.Sites.Owes(l.Peer.Device, i) {
				l.backlog.add(u.now, i, place{lane: ages})
			}
		}
	}
}

// guessedAges goes over the catalog once for all links.
func (u *Uplinks) guessedAges() []store.Index {
	if u.now >= u.guessedUntil {
		u.guessed, u.guessedUntil = u.News.GuessedAges(), u.now+surveyEvery
	}
	return u.guessed
}

// Behind reports whether a far end has long had names that have not arrived.
func (u *Uplinks) Behind() bool {
	return slices.ContainsFunc(u.open, func(l *link) bool { return l.standing.toCome > fewToCome })
}

// fewToCome is as many as may just be on their way.
const fewToCome = 100
