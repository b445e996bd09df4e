package tak

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/device/nap"
)

// A keep brings bodies only while it has room, and may have been refused. A read needs no room, so the server reads what its clients lack.
const (
	fetchEvery = time.Second
	// In a split thousands may be out of reach, and each try is a want on the air. So few are tried again at a time.
	firstTriesAtOnce, retriesAtOnce = 16, 2
)

// want is a version that a client lacks.
type want struct {
	itemID
	version uint64
	kind    cot.Kind
	made    time.Time
}

// tried is the last read of an item.
type tried struct {
	version uint64
	pause   time.Duration
	again   time.Time
}

// fetchLacking reads what is lacking until ctx ends. It may call take from several goroutines.
func (s *Server) fetchLacking(ctx context.Context, lacking func() []want, take func(client.Version)) {
	tries := map[itemID]tried{}
	for isComing := false; ctx.Err() == nil && (isComing || nap.For(ctx, fetchEvery)); {
		var reads sync.WaitGroup
		var came atomic.Int32
		due := nextTries(lacking(), tries)
		for _, w := range due {
			reads.Go(func() {
				if got, err := s.device.Get(ctx, w.owner, w.name, client.ReadOptions{OlderOK: true, Min: w.version}); err == nil {
					came.Add(1)
					take(got)
				}
			})
		}
		reads.Wait()
		isComing = 2*int(came.Load()) > len(due)
	}
}

// nextTries chooses the safest kinds first, and of those the newest. It notes them as tried.
func nextTries(wants []want, tries map[itemID]tried) []want {
	var first, again []want
	now, isLacking := time.Now(), map[itemID]bool{}
	for _, w := range wants {
		if isLacking[w.itemID] = true; tries[w.itemID].version < w.version {
			first = append(first, w)
		} else if now.After(tries[w.itemID].again) {
			again = append(again, w)
		}
	}
	maps.DeleteFunc(tries, func(id itemID, _ tried) bool { return !isLacking[id] })
	rank := func(w want) int { return strings.IndexByte(byNeed, byte(w.kind)) }
	slices.SortFunc(first, func(a, b want) int { return cmp.Or(rank(a)-rank(b), b.made.Compare(a.made)) })
	// Those with the fewest tries go first, so a new one does not wait behind all that have long been out of reach.
	slices.SortFunc(again, func(a, b want) int {
		x, y := tries[a.itemID], tries[b.itemID]
		return cmp.Or(min(rank(a), 1)-min(rank(b), 1), cmp.Compare(x.pause, y.pause), x.again.Compare(y.again))
	})
	due := slices.Concat(first[:min(len(first), firstTriesAtOnce)], again[:min(len(again), retriesAtOnce)])
	for _, w := range due {
		pause := retryAfter
		if last := tries[w.itemID]; last.version >= w.version {
			pause = min(2*last.pause, longestPause)
		}
		tries[w.itemID] = tried{w.version, pause, now.Add(pause)}
	}
	return due
}

// byNeed orders the kinds of word by how much a client needs them.
const byNeed = string(cot.Emergency) + string(cot.Ending) + string(cot.Message) + string(cot.Marker) + string(cot.Track)

// lackingWords returns nothing while no client is there to lack them.
func (s *Server) lackingWords() (wants []want) {
	if s.sessions.Load() == 0 {
		return nil
	}
	s.sharing.Lock()
	defer s.sharing.Unlock()
	for _, subject := range s.shared.subjectsThat(await) {
		for _, r := range s.shared.records(subject) {
			if id := idOf(r.word); r.isAwaited() && s.versions[id].read < s.versions[id].known {
				wants = append(wants, want{id, s.versions[id].known, r.word.Kind, r.word.At})
			}
		}
	}
	return wants
}

// takeWord brings a body into the picture that the device may have had no room for.
func (s *Server) takeWord(ctx context.Context, got client.Version) {
	s.sharing.Lock()
	defer s.sharing.Unlock()
	id := itemID{got.Owner, got.Name}
	was, r := s.versions[id], s.shared.item(id)
	if _, waits := s.unsaved[id.name]; waits && id.owner == s.self || was.known == 0 || got.Version <= was.read || !r.isAwaited() {
		return
	}
	s.versions[id] = loaded{max(was.known, got.Version), got.Version}
	s.shared.put(s.withBody(ctx, r, got, got.Version >= was.known))
}
