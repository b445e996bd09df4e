package sites

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Word of a feed goes with every state that a device tells, so it crosses wherever a gap would show. It has the base's beat, which is its running
// time, and counts for as long as that keeps rising here. Its age would not do, since that grows with every hop.

const (
	never, longAgo = wire.Never, wire.LongAgo

	// wordLasts is the promised minute. A way over which no word has come for so long has had a break.
	wordLasts = time.Minute
	// A feed that has been silent for silentAfter is asked nothing, and gives way to a later run of its base.
	silentAfter = 15 * time.Second
	// lapsedFor is how long a last beat is kept, so that it does not count a second time.
	lapsedFor = 10 * time.Minute
	// passOnWithin spreads the neighbours that pass on word of a new feed.
	passOnWithin = 500 * time.Millisecond
	// maxFeeds is far more than the sites of an incident times its bases.
	maxFeeds = 256
	// wordsAtOnce fit a message, whatever their sites are called.
	wordsAtOnce = wire.MaxMessageBytes / (item.MaxOwnerBytes + 40)

	// pictureBeat is where the beat of a base begins that tells every site the whole picture. Release 8 does not, and counts from 0.
	// Unlike a further field, a beat also crosses the devices of that release.
	pictureBeat = 1 << 27

	// A way to the base is worth its last beat, less so many seconds for each hop. So it never leads round in a ring.
	goodHop, poorHop = 2, 8
)

// source is one run of a base, as it serves one site.
type source struct {
	base item.DeviceID
	run  uint32
	site string
}

// id names a source in questions and answers.
func (src source) id() uint32 {
	return uint32(item.KeyOf(src.site, fmt.Sprint(uint32(src.base), " ", src.run)))
}

// word is what travels of a feed.
type word struct {
	source
	beat   int64
	worth  int64         // of its teller's way
	silent time.Duration // since its teller's beat rose
}

func (v word) write(w *wire.Writer) {
	w.Fixed(uint64(v.base), 4)
	w.Fixed(uint64(v.run), 4)
	w.String(v.site)
	w.Uint(uint64(v.beat))
	w.Uint(uint64(v.beat - v.worth))
	w.Age(v.silent+time.Second/2, time.Second) // or it would grow younger as it is passed on
}

func readWord(r *wire.Reader) (v word) {
	v.source = source{item.DeviceID(r.Fixed(4)), uint32(r.Fixed(4)), r.String(item.MaxOwnerBytes)}
	v.beat = int64(r.Uint(math.MaxUint32))
	v.worth, v.silent = v.beat-int64(r.Uint(math.MaxInt64)), r.Age(time.Second)
	return v
}

// feed is what a device knows of one source.
type feed struct {
	source
	id       uint32
	beat     int64
	roseAt   time.Duration
	liveFrom time.Duration // since when it has not been silent
	spare    bool          // see weighFeeds
	way      Peer          // the next hop, once there is one
	worth    int64
	answers  map[item.Key]answer
	listings map[item.Key]*listing
	sweptAt  time.Duration
	open     []*question
}

func (f *feed) silent(now time.Duration) bool { return now > f.roseAt+silentAfter }

func (f *feed) tellsPicture() bool { return f.beat >= pictureBeat }

// leavesOut reports whether a feed is obeyed, and an owner is not at home at its site.
func (f *feed) leavesOut(owner string) bool { return !f.spare && !item.AtHome(owner, f.site) }

// filters reports whether a feed tells of an item's versions only when asked.
func (f *feed) filters(owner, name string) bool {
	return f.leavesOut(owner) && !(f.tellsPicture() && item.GoesEverywhere(name))
}

func (f *feed) word(now time.Duration) word { return word{f.source, f.beat, f.worth, now - f.roseAt} }

// Words returns a message of kind wire.Feeds for a far end, or nil if there is nothing to say.
func (s *Sites) Words(now time.Duration, to Peer) (w wire.Writer) {
	if b := s.bookOf(to.Name); b != nil {
		beat := pictureBeat + int64((now-s.startedAt)/time.Second)
		word{source: b.source, beat: beat, worth: beat}.write(&w)
	}
	for _, f := range s.feeds {
		f.word(now).write(&w)
	}
	return w
}

// TellWords adds such messages to the frame that is being filled.
func (s *Sites) TellWords(now time.Duration, out *wire.Outbox) {
	for some := range slices.Chunk(s.feeds, wordsAtOnce) {
		var w wire.Writer
		for _, f := range some {
			f.word(now).write(&w)
		}
		out.AddWith(wire.Feeds, w, s.distanceField(now))
	}
	s.wordDue = never
}

// HearWords takes such a message.
func (s *Sites) HearWords(now time.Duration, from Peer, r *wire.Reader) {
	for r.More() {
		if v := readWord(r); r.OK() && !s.hasAllOf(v.base) {
			s.hearWord(now, from, v)
		}
	}
	s.arriveInParty(now)
}

// hasAllOf reports whether a base's news comes here whole. If only a site joins two bases, each obeys the other's word.
func (s *Sites) hasAllOf(base item.DeviceID) bool {
	return base == s.self || item.HomeOf(s.Device) == "" && s.Host.Reaches(base)
}

func (s *Sites) hearWord(now time.Duration, from Peer, v word) {
	f := find(s.feeds, v.source)
	if f == nil {
		if f = s.begin(now, v); f == nil {
			return
		}
	}
	if v.beat > f.beat {
		if f.silent(now) {
			f.liveFrom = now
		}
		f.beat, f.roseAt = v.beat, now
	}
	hop, l := int64(goodHop), s.Links.Link(from.ID)
	switch {
	case from.isFar():
	case l == nil || l.OneWay():
		return
	case !l.Good():
		hop = poorHop
	}
	if v.worth-hop > f.worth {
		f.way, f.worth = from, v.worth-hop
	}
}

// begin has a feed count, unless it has lapsed and shows no later beat. Its answers still hold, since its base has not restarted.
func (s *Sites) begin(now time.Duration, v word) *feed {
	f := find(s.lapsed, v.source)
	if v.silent > wordLasts || f != nil && v.beat <= f.beat {
		return nil
	}
	if f == nil {
		f = &feed{source: v.source, id: v.id(), answers: map[item.Key]answer{}, listings: map[item.Key]*listing{}}
	}
	if len(s.feeds) == maxFeeds {
		s.lapse(slices.MinFunc(s.feeds, func(a, b *feed) int { return cmp.Compare(a.roseAt, b.roseAt) }))
	}
	f.beat, f.roseAt, f.way, f.worth = v.beat, now-v.silent, Peer{}, math.MinInt32
	s.feeds, s.lapsed = append(s.feeds, f), slices.DeleteFunc(s.lapsed, func(other *feed) bool { return other == f })
	f.liveFrom = now
	s.weighFeeds(now)
	s.noteShare(f.site)
	s.wordDue = min(s.wordDue, now+wire.Between(s.Rand, 0, passOnWithin))
	s.feedsChanged()
	return f
}

// weighFeeds spares the new or silent feeds of a base that has fed the island through another for the whole promised minute, and reports any change.
// That one brings or answers for all that the base has. Word that a courier has brought from another site leads nowhere, and would only stop reads.
func (s *Sites) weighFeeds(now time.Duration) (changed bool) {
	isSettled := func(f *feed) bool { return !f.silent(now) && now > f.liveFrom+wordLasts }
	for _, f := range s.feeds {
		spare := !isSettled(f) && slices.ContainsFunc(s.feeds, func(other *feed) bool { return other.base == f.base && other.run == f.run && isSettled(other) })
		f.spare, changed = spare, changed || spare != f.spare
	}
	return changed
}

func find(feeds []*feed, src source) *feed {
	if at := slices.IndexFunc(feeds, func(f *feed) bool { return f.source == src }); at >= 0 {
		return feeds[at]
	}
	return nil
}

func (s *Sites) lapse(f *feed) {
	s.feeds, f.open = slices.DeleteFunc(slices.Clone(s.feeds), func(other *feed) bool { return other == f }), nil
	s.lapsed = append(s.lapsed[max(len(s.lapsed)+1-maxFeeds, 0):], f)
	s.feedsChanged()
}

// Tick ends the feeds that no longer lead here. It is called about once a second.
func (s *Sites) Tick(now time.Duration) {
	for _, f := range s.feeds {
		succeeds := func(other *feed) bool { return other.base == f.base && other.run != f.run && !other.silent(now) }
		if now > f.roseAt+wordLasts || f.silent(now) && slices.ContainsFunc(s.feeds, succeeds) {
			s.lapse(f)
		} else {
			s.sweep(now, f)
		}
	}
	if s.weighFeeds(now) {
		s.feedsChanged()
	}
	s.followBase(now)
	s.tickStrays(now)
	s.lapsed = slices.DeleteFunc(s.lapsed, func(f *feed) bool { return now > f.roseAt+lapsedFor })
	maps.DeleteFunc(s.distances, func(_ item.DeviceID, d distance) bool { return now > d.at+distanceLasts })
	for _, b := range s.books {
		b.forgetInstalments(now)
	}
	for peer := range s.replies {
		if peer.isFar() && !s.Host.Reaches(peer.ID) {
			delete(s.replies, peer)
		}
	}
}
