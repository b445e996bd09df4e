package life

import (
	"fmt"
	"math/bits"
	"strings"
	"testing"
)

// What has been saved above the version.
type above uint8

const (
	nothingAbove above = iota
	newWrite           // that descends from it
	blindWrite
)

const bound = Pending | Pinned | Displaced | Replaced

// world is one version on its owner and two other devices. At most one disk is ever lost.
type world struct {
	held, disk    [3]State
	haveSynced    uint8 // a bit for each device
	above         above
	signed, shown bool
	lostBefore    bool // its owner's, before it was signed
	lost, given   bool // given up by a person
}

// others counts the other devices that have it on their disks, and mean to keep it.
func (l world) others(device int) (count int) {
	for d := range l.held {
		if d != device && l.held[d]&bound != 0 && l.disk[d]&bound != 0 {
			count++
		}
	}
	return count
}

func (l world) facts(device int) (known Fact) {
	for f, holds := range map[Fact]bool{
		SyncedHere:     l.disk[device]&bound != 0,
		syncedOnSender: l.others(device) > 0,
		unshared:       !l.shown && l.held[1]|l.held[2]|l.disk[1]|l.disk[2] == Absent,
		saved:          l.shown,
		onTwoOthers:    l.others(device) == 2,
		overtaken:      l.above == blindWrite,
		outlived:       l.above == newWrite,
		unwanted:       l.given,
	} {
		if holds {
			known |= f
		}
	}
	return known
}

// steps yields all that can happen next: any transition whose facts hold, whether or not custody would have a reason for it.
func (l world) steps(table []transition, yield func(string, world)) {
	for d := range l.held {
		by, known := Holder, l.facts(d)
		if d == 0 {
			by = Owner
		}
		for e, t := range table {
			if next := l; t.allows(by, l.held[d], ^known) && (Event(e) == Sign) != l.signed {
				next.held[d], next.signed, next.shown = t.to, true, l.shown || t.to&(Absent|Pending) == 0
				yield(fmt.Sprint("event ", e, " on ", d), next)
			}
		}
		synced, crashed, wiped := l, l, l
		if synced.disk[d] = l.held[d]; l.held[d]&bound != 0 {
			synced.haveSynced |= 1 << d
		}
		yield(fmt.Sprint("sync ", d), synced)
		crashed.held[d] = l.disk[d]
		yield(fmt.Sprint("crash ", d), crashed)
		if wiped.held[d], wiped.disk[d], wiped.lost, wiped.lostBefore = Absent, Absent, true, !l.signed; !l.lost {
			yield(fmt.Sprint("wipe ", d), wiped)
		}
	}
	seen := l.above == nothingAbove && l.held[0] == Pinned && l.disk[0] == Pinned
	for name, next := range map[string]struct {
		above
		possible bool
	}{
		"a new write":   {newWrite, seen},
		"a blind write": {blindWrite, l.above == nothingAbove && l.signed && (l.lostBefore || l.lost && l.held[0]|l.disk[0] == Absent)},
	} {
		if after := l; next.possible {
			after.above = next.above
			yield(name, after)
		}
	}
	if l.above != nothingAbove {
		l.given = true
		yield("a person discards it", l)
	}
}

func (l world) wrong() string {
	needed := l.shown && !l.given && l.above != newWrite
	switch {
	case l.shown && bits.OnesCount8(l.haveSynced) < 2:
		return "it is shown before two disks have had it"
	case needed && (l.disk[0]|l.disk[1]|l.disk[2])&bound == 0:
		return "it has no holder"
	}
	return ""
}

// walk visits every world that a table allows, and returns the shortest path to a wrong one.
func walk(table []transition) (path string, visited int) {
	start := world{held: [3]State{Absent, Absent, Absent}, disk: [3]State{Absent, Absent, Absent}}
	paths := map[world]string{start: ""}
	for queue := []world{start}; len(queue) > 0; queue = queue[1:] {
		l := queue[0]
		if wrong := l.wrong(); wrong != "" {
			return strings.TrimPrefix(paths[l]+": "+wrong, ", "), len(paths)
		}
		l.steps(table, func(name string, next world) {
			if _, known := paths[next]; !known {
				paths[next], queue = paths[l]+", "+name, append(queue, next)
			}
		})
	}
	return "", len(paths)
}

func TestNoPathLeavesASavedVersionWithoutAHolder(t *testing.T) {
	path, visited := walk(table[:])
	if t.Logf("%d worlds", visited); path != "" {
		t.Error(path)
	}
}

func TestEveryConditionInTheTableIsNeeded(t *testing.T) {
	expectWrong := func(e Event, change string, loosen func(*transition)) {
		loose := table
		loosen(&loose[e])
		if path, _ := walk(loose[:]); path == "" {
			t.Errorf("event %d is as safe %s", e, change)
		}
	}
	for e, row := range table {
		if row.first != 0 {
			expectWrong(Event(e), "without its fact", func(row *transition) { row.first = 0 })
		}
	}
	expectWrong(Fetch, "for a displaced body", func(row *transition) { row.from |= Displaced })
}
