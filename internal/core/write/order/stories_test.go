package order_test

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/longtest"
)

// rule is a way in which a story can go wrong.
type rule string

const (
	erasedUnseen      rule = "a version is erased by one that had not seen it, or by an earlier write"
	firstTryRefused   rule = "a first try does not go over the tip"
	needlessRefusal   rule = "the latest write is refused, though no disk was lost"
	falselySuperseded rule = "a write is called superseded by an earlier one"
	repeatAboveEdit   rule = "a repeat or a restore is numbered above a new write that was made over it"
	sameNumber        rule = "two versions have one number"
	neverSettles      rule = "the owner signs again without end"
	needlessConflict  rule = "a version is displaced, though no disk was lost"
	unflagged         rule = "an earlier write is on top, and that is no conflict"
	underThisRun      rule = "this run's new write is under an earlier one"
	underRightClocks  rule = "a new write is under an earlier one, though all clocks were right"
	underMeasured     rule = "a write is under an earlier one, though running clocks have timed both"
)

func (w *world) checkVerdict(n int, verdict order.Verdict) {
	tip, top, ticket := w.tip(), w.versions[w.highest(w.disk.holds)].write, w.disk.receipts[n].ticket
	switch {
	case verdict == order.Over || verdict == order.AwaitTip && !ticket.IsNewIn(w.run) || n <= top:
	case w.writes[n].sent == w.now && w.writes[n].run == w.run.ID:
		w.fail(firstTryRefused)
	case verdict == order.Superseded:
		w.fail(falselySuperseded)
	case w.losses == 0 && (w.writes[n].met && w.writes[top].met || ticket.Base == tip.Version):
		w.fail(needlessRefusal)
	}
}

func (w *world) checkSigning(n int) {
	v := w.versions[n]
	for o := 1; o < n; o++ {
		other := w.versions[o]
		for _, pair := range [][2]int{{n, o}, {o, n}} {
			by, old := w.versions[pair[0]], w.versions[pair[1]]
			if history.Outlives(w.commits[pair[0]], w.commits[pair[1]], func(*item.Commit) bool { return false }) && (!by.saw.has(old.write) || by.write < old.write) {
				w.fail(erasedUnseen)
			}
		}
		if v.number == other.number {
			w.fail(sameNumber)
		}
		// After two lost disks, a slow clock may have numbered the edit, and a right one the first try.
		if (w.losses < 2 || w.clocks == rightClocks) && !w.commits[n].Again && other.asNew && other.write > v.write && other.saw.has(v.write) && v.number > other.number && w.tip().Version < other.number {
			w.fail(repeatAboveEdit)
		}
	}
}

// checkEnding joins all islands.
func (w world) checkEnding() {
	if w.nWrites == 0 {
		return
	}
	for _, held := range w.island {
		w.island[w.at] |= held
	}
	r := w.level()
	if w.disk.queued != 0 {
		w.drain()
		r = w.level()
	}
	if r.Again {
		w.fail(neverSettles)
		return
	}
	highest := w.highest(w.disk.holds)
	top, losers := w.versions[highest], w.disk.holds&^(1<<highest)
	if losers != 0 && w.losses == 0 {
		w.fail(needlessConflict)
	}
	var flagged set
	for v := range losers.all() {
		if !slices.Contains(r.Earlier, w.versions[v].number) {
			flagged |= w.versions[v].saw
		}
	}
	for n, v := range w.versions[:w.nSigned+1] {
		if v.write <= top.write {
			continue
		}
		if !flagged.has(v.write) {
			w.fail(unflagged)
		}
		if v.asNew && w.writes[v.write].run == w.run.ID {
			w.fail(underThisRun)
		}
		if v.asNew && w.clocks == rightClocks && (w.client != conditional || top.at < v.at) { // an undated repeat looks as young as its request
			w.fail(underRightClocks)
		}
		if losers.has(n) && !w.guessed && !v.bent && !top.bent && w.client != conditional && w.gap > time.Second {
			w.fail(underMeasured)
		}
	}
}

// event is one thing that can happen. It reports whether it could.
type event struct {
	name string
	do   func(*world) bool
}

func (w *world) canSign() bool { return w.disk.queued == 0 && w.nSigned < maxVersions-5 }

func (w *world) canSend() bool {
	nothingToDelete := w.nWrites+1 == w.deletion && w.client == conditional && w.tip().Version == 0
	return w.nWrites < maxWrites && w.nSigned < maxVersions-5 && !nothingToDelete
}

var (
	writing = event{"write", func(w *world) bool {
		if !w.canSend() || !w.canSign() {
			return false
		}
		n := w.send()
		w.meet(n, w.try(n, true))
		w.takeTurn(n, order.Unknown, false)
		return true
	}}
	losingATry = event{"try-lost", func(w *world) bool {
		return w.canSend() && w.client != resending && w.client != undated && w.send() > 0
	}}
	refusal  = event{"try-refused", func(w *world) bool { return w.canSend() && w.meet(w.send(), w.try(w.nWrites, true)) }}
	queueing = event{"queue", func(w *world) bool {
		if w.client == conditional && w.disk.queued != 0 || !refusal.do(w) {
			return false
		}
		w.disk.queued |= 1 << w.nWrites
		return true
	}}
	draining = event{"drain", func(w *world) bool { w.drain(); return true }}
	restart  = event{"restart", func(w *world) bool {
		w.stop()
		w.start()
		return w.nWrites > 0
	}}
	imaging = event{"image", func(w *world) bool { // of a running device, which goes on with its line
		w.image, w.imageAges, w.imaged = w.disk, w.bodies, true
		w.image.stopped = w.now
		return w.disk.last.Seq != 0
	}}
	export     = event{"export", func(w *world) bool { w.exported = w.highest(w.disk.holds); return w.exported != 0 }}
	givingBack = event{"give-back", func(w *world) bool {
		if w.exported == 0 || w.tip().Version >= w.versions[w.exported].number {
			return false
		}
		w.island[w.at] |= 1 << w.exported
		w.level()
		return true
	}}
	restoring = event{"restore", func(w *world) bool {
		top, exported := w.versions[w.highest(w.disk.holds)], w.versions[w.exported]
		if w.exported == 0 || !w.canSign() || top.number > exported.number || top.number != 0 && !exported.saw.has(top.write) {
			return false
		}
		w.restore()
		return true
	}}
)

func stretching(name string, edits int, eachInItsRun bool) event {
	return event{name, func(w *world) bool {
		if w.stretched || !w.canSend() || !w.canSign() || w.tip().Commit == nil {
			return false
		}
		w.stretch(edits, eachInItsRun)
		return true
	}}
}

func repeats() (all []event) {
	for n := 1; n <= maxWrites; n++ {
		all = append(all, event{fmt.Sprint("repeat", n), func(w *world) bool {
			// A first try whose key no disk knows any more is a new write, so nothing may resend it that late.
			if n > w.nWrites || !w.canSign() || w.client == resending && w.disk.receipts[n].ticket.Seq == 0 {
				return false
			}
			if w.passesForACreation(n) {
				return false
			}
			w.now += w.gap
			try := w.try(n, false)
			if !w.meet(n, try) {
				return false
			}
			w.takeTurn(n, try.Since(), false)
			return true
		}})
	}
	return all
}

// passesForACreation reports whether no owner could tell a repeat from a new write: all that it says is that its item
// must not exist, this disk had not met it before the deletion on top, and that does not name it.
func (w *world) passesForACreation(n int) bool {
	tip := w.tip()
	met := w.disk.receipts[n].ticket.Seq
	metBefore := met != 0 && tip.Ticket != nil && met < tip.Ticket.Seq
	return w.client == conditional && w.writes[n].absent && !metBefore && tip.Deleted && tip.Commit != nil && !tip.Commit.Passes(item.Mark(n))
}

// moves take the owner to an island, with its disk, an empty one or its image.
func moves() (all []event) {
	for at := range islands {
		move := func(name string, do func(*world) bool) {
			all = append(all, event{fmt.Sprintf("%s-%c", name, 'A'+at), func(w *world) bool {
				w.at = at
				return w.nWrites > 0 && (at == 0 || w.island[at-1] != 0) && do(w) // empty islands are alike
			}})
		}
		move("go", func(w *world) bool { w.level(); return true })
		move("wipe", func(w *world) bool {
			w.disk, w.bodies, w.losses = disk{}, [maxVersions + 1]body{}, w.losses+1
			w.start()
			return true
		})
		move("rollback", func(w *world) bool {
			if !w.imaged {
				return false
			}
			w.disk, w.bodies, w.losses = w.image, w.imageAges, w.losses+1
			w.start()
			return true
		})
	}
	return all
}

const slow, fast = -time.Hour, time.Hour

var (
	clients     = []client{based, dated, guessing, conditional, undated, resending}
	rightClocks [3]time.Duration
	clocks      = [][3]time.Duration{rightClocks, {0, slow, slow}, {0, fast, 0}}
	gaps        = []time.Duration{5 * time.Second, 50 * time.Millisecond}

	stretches = []event{stretching("many-edits", item.MaxPassed+1, false), stretching("many-runs", item.MaxAncestors+1, true)}
)

func (s setting) String() string {
	name := []string{"based", "dated", "guessing", "conditional", "undated", "resending"}[s.client]
	return fmt.Sprintf("%s client, gap %v, clocks %v, guessed %v, newsOnly %v, oldWins %v, deletion %d", name, s.gap, s.clocks, s.guessed, s.newsOnly, s.oldWins, s.deletion)
}

// teller plays stories, and keeps the shortest that breaks each rule for each client.
type teller struct {
	setting  setting
	story    []string
	shortest map[breach][]string
	played   int
}

type breach struct {
	rule
	client
}

func newTeller(t *testing.T) *teller {
	tl := &teller{shortest: map[breach][]string{}}
	t.Cleanup(func() {
		t.Log(tl.played, "stories")
		for b, story := range tl.shortest {
			t.Errorf("%s: %s", b.rule, strings.Join(story, " "))
		}
	})
	return tl
}

func (tl *teller) begin(s setting) *world {
	tl.setting, tl.story = s, nil
	return newWorld(&tl.setting, func(r rule) {
		if old, found := tl.shortest[breach{r, s.client}]; !found || len(tl.story)+1 < len(old) {
			tl.shortest[breach{r, s.client}] = append(slices.Clone(tl.story), "("+s.String()+")")
		}
	})
}

// tellAll plays every story of so many events, and each world that they share only once.
func (tl *teller) tellAll(s setting, events []event, length int) {
	seed, seen, worlds := maphash.MakeSeed(), map[uint64]int{}, make([]world, length)
	var goOn func(w *world, left int)
	goOn = func(w *world, left int) {
		hash := maphash.Comparable(seed, w.state)
		if had, found := seen[hash]; found && had >= left {
			return
		} else if !found {
			tl.played++
			w.checkEnding()
		}
		if seen[hash] = left; left == 0 {
			return
		}
		next := &worlds[left-1]
		for _, e := range events {
			tl.story = append(tl.story, e.name)
			if *next = *w; e.do(next) {
				goOn(next, left-1)
			}
			tl.story = tl.story[:len(tl.story)-1]
		}
	}
	goOn(tl.begin(s), length)
}

func TestEveryShortStory(t *testing.T) {
	for _, theme := range []struct {
		name        string
		events      []event
		clients     []client
		quick, long int
	}{
		{"repeats", append(repeats(), losingATry, refusal), clients, 4, 6},
		{"the outbox", []event{queueing, draining}, []client{based, conditional}, 4, 6},
		{"restores", []event{export, givingBack, restoring}, []client{based}, 5, 7},
		{"long histories", append(repeats(), stretches...), []client{based, conditional}, 4, 5},
	} {
		t.Run(theme.name, func(t *testing.T) {
			t.Parallel()
			tl, length := newTeller(t), theme.quick
			if longtest.Wanted() {
				length = theme.long
			}
			events := slices.Concat([]event{writing, restart, imaging}, theme.events, moves())
			for _, client := range theme.clients {
				for _, clock := range clocks {
					for _, s := range []setting{
						{gap: gaps[0]},
						{gap: gaps[0], guessed: true, oldWins: true},
						{gap: gaps[0], newsOnly: true, deletion: 2},
						{gap: gaps[1], oldWins: true, deletion: 2},
						{gap: gaps[1], guessed: true},
					} {
						s.client, s.clocks = client, clock
						tl.tellAll(s, events, length)
					}
				}
			}
		})
	}
}

func TestLongerStoriesAtRandom(t *testing.T) {
	const length = 16
	stories := 3000
	if longtest.Wanted() {
		stories = 50_000
	}
	events := slices.Concat(repeats(), moves(), stretches, []event{writing, writing, writing, losingATry, refusal, queueing, draining, draining, restart, imaging, export, givingBack, restoring})
	tl, random := newTeller(t), rand.New(rand.NewPCG(1, 0))
	toss := func() bool { return random.IntN(2) == 0 }
	for range stories {
		w := tl.begin(setting{pick(random, clients), pick(random, gaps), pick(random, clocks), toss(), toss(), toss(), pick(random, []int{0, 2, 3})})
		for len(tl.story) < length {
			e, next := pick(random, events), *w
			if tl.story = append(tl.story, e.name); e.do(&next) && next.state != w.state {
				*w = next
				w.checkEnding()
			} else {
				tl.story = tl.story[:len(tl.story)-1]
			}
		}
		tl.played++
	}
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }
