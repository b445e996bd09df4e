package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/catalog/news"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/wire"
)

// shiftChange is a crew of three at work, and two rows that come back. The second row hears only the first.
type shiftChange struct {
	story
	near, far []int
	notes     []int       // that were edited meanwhile
	own       map[int]int // an item of each that comes back
}

const atWork = 3

// beginShiftChange keeps all backlogs from those that start, as a catalog of hundreds of thousands would for minutes.
func beginShiftChange(t *testing.T, eachRow int, empty bool) shiftChange {
	const shift = 12 * time.Hour
	sc := crew(atWork)
	c := shiftChange{near: upTo(atWork, atWork+eachRow), far: upTo(atWork+eachRow, atWork+2*eachRow), own: map[int]int{}}
	for n := range 400 {
		it := scenario.Item{Owner: n % atWork, Name: fmt.Sprint("notes/", n), Bytes: 200, Exists: true, Made: shift / 2, Edited: time.Hour}
		if n%2 == 0 {
			it.Made = 2 * shift
		}
		c.notes, sc.Items = append(c.notes, n), append(sc.Items, it)
	}
	for n, device := range c.back() {
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: 10 + simtest.Hop*float64(1+n/eachRow), Y: 4 * float64(n%eachRow)})...)
		off := shift + time.Duration(n/2)*time.Hour // so that their catalogs differ too
		c.own[device] = len(sc.Items)
		sc.Items = append(sc.Items, scenario.Item{Owner: device, Name: "status", Bytes: 200, Exists: !empty, Made: 3 * shift, Edited: off})
		sc.Faults = append(sc.Faults, scenario.Fault{Kind: scenario.BeenOff, Device: device, Arg: int64(off / time.Second)})
	}
	c.story = begin(t, sc)
	c.Drop = func(frame medium.Delivery, to int) bool { return to >= atWork && c.carriesBacklog(frame) }
	return c
}

func (c shiftChange) back() []int { return upTo(atWork, atWork+len(c.near)+len(c.far)) }

func (s story) carriesBacklog(frame medium.Delivery) bool {
	_, messages := s.open(frame.Bytes)
	for kind, payload := range wire.Messages(messages) {
		if (kind == wire.Notices || kind == wire.Pages) && news.IsBacklog(len(payload)) {
			return true
		}
	}
	return false
}

func (c shiftChange) start(faults ...scenario.FaultKind) {
	for _, device := range c.back() {
		c.Play(device, append(faults, scenario.Start)...)
	}
}

// work has each that has come back read a note every 2 s, and edit its own item once. It returns the reads that were refused as catching up.
func (c shiftChange) work(span time.Duration) (refused, all int) {
	var reads, writes []*sim.Call
	for turn, until := 0, c.Now()+span; c.Now() < until; turn++ {
		device := c.back()[turn%len(c.back())]
		if turn < len(c.back()) {
			writes = append(writes, c.Edit(device, c.own[device]))
		}
		reads = append(reads, c.Read(device, device, c.notes[(turn*7+int(span/time.Second))%len(c.notes)]))
		c.RunFor(2 * time.Second / time.Duration(len(c.back())))
	}
	for _, write := range writes {
		c.Expect(write, record.Saved)
	}
	for _, read := range reads {
		if c.Await(read).Outcome == record.CatchingUp {
			refused++
		} else if latest := c.Node(owner).Entry(c.Clock(owner), read.ReadRequest.Owner, read.ReadRequest.Name); read.Outcome == record.OK && read.Version != uint64(latest.Version) {
			c.T.Errorf("device %d served version %d of item %d, and not %d", read.Device, read.Version, read.Item, latest.Version)
		}
	}
	return refused, len(reads)
}

func TestAShiftThatComesBackReadsAndSavesBeforeItsCatalogsCome(t *testing.T) {
	t.Parallel()
	for _, eachRow := range []int{2, 6} {
		for disks, faults := range map[string][]scenario.FaultKind{"old": nil, "empty": {scenario.Wipe}} {
			t.Run(fmt.Sprint(2*eachRow, " ", disks), func(t *testing.T) {
				c := beginShiftChange(t, eachRow, faults != nil)
				c.start(faults...)
				c.RunFor(12 * time.Second)
				if refused, all := c.work(16 * time.Second); refused*20 > all {
					t.Errorf("%d of %d reads were refused as catching up", refused, all)
				}
				for _, device := range c.back() {
					if c.Status(device).Level {
						t.Errorf("device %d calls itself level", device)
					}
				}
				c.Drop = nil
				c.RunFor(time.Minute)
				c.End()
			})
		}
	}
}

// The checker has never heard of the edit.
func TestAShiftServesAndSavesNothingBelowAnEditThatOnlyItsOwnMembersHave(t *testing.T) {
	t.Parallel()
	for _, eachRow := range []int{2, 6} {
		t.Run(fmt.Sprint(2*eachRow), func(t *testing.T) {
			c := beginShiftChange(t, eachRow, false)
			author, holder := c.far[0], c.far[1]
			c.Play(author, scenario.Start)
			c.Play(holder, scenario.Start)
			c.RunFor(10 * time.Second)
			edit := c.Save(author, c.own[author])
			c.Flush(holder)
			c.Play(holder, scenario.Kill)
			c.Play(author, scenario.Kill, scenario.Wipe)
			c.start()
			c.RunFor(12 * time.Second)
			var reads []*sim.Call
			for _, device := range c.near {
				reads = append(reads, c.ReadPatiently(device, c.own[author]))
			}
			for _, read := range reads {
				if c.Expect(read, record.OK).Version != edit.Version {
					t.Errorf("device %d served version %d, and not %d", read.Device, read.Version, edit.Version)
				}
			}
			if next := c.Save(author, c.own[author]); next.Version <= edit.Version || !next.WriteResult.Joining {
				t.Errorf("the next edit has version %d after %d; joining: %v", next.Version, edit.Version, next.WriteResult.Joining)
			}
			c.Drop = nil
			c.RunFor(time.Minute)
			c.End()
		})
	}
}
