package presence

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

func beacon(from *Table, now time.Duration) wire.Writer {
	var w wire.Writer
	from.AppendBeacon(now, Vouching{}, &w, false)
	return w
}

// tell has one table hear another's beacon.
func tell(from, to *Table, now time.Duration, level bool) {
	meet(to, now, &sender{from.self, 1<<32 + 2*uint64(now/time.Second)})
	r := wire.NewReader(beacon(from, now))
	to.ReadBeacon(now, from.self, &r, level, false)
}

func TestWordOfADeviceIsPassedOn(t *testing.T) {
	for _, level := range []bool{true, false} {
		a, b, c := newTable("ada", 1), newTable("ben", 1), newTable("cleo", 1)
		tell(a, b, time.Minute, true)
		tell(b, c, 5*time.Minute, level)
		last, disk, session, ok := c.Word(ada)
		if !ok || last > time.Minute || last < time.Minute-5*time.Second || disk != a.disk.ID || session != 1 {
			t.Errorf("word of ada: %v at %v, disk %x, session %d", ok, last, disk, session)
		}
		if checked := c.CheckedAt(ada); checked > time.Minute || (checked > 50*time.Second) != level {
			t.Errorf("with level %v, ada's news was last whole at %v", level, checked)
		}
		if b.Name(ada) != "ada" {
			t.Errorf("ada is called %q", b.Name(ada))
		}
	}
}

// If it did, a device that is gone would seem present for ever, and its backups never be replaced.
func TestWordNeverGrowsYoungerAsItGoesRound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tables []*Table
		for i := range 5 {
			tables = append(tables, newTable(fmt.Sprint("device-", i), 1))
		}
		tell(newTable("ada", 1), tables[0], time.Minute, true)
		now := time.Minute
		for _, gapMs := range rapid.SliceOfN(rapid.IntRange(1000, 90_000), 20, 60).Draw(t, "gaps") {
			now += time.Duration(gapMs) * time.Millisecond
			from := rapid.IntRange(0, 4).Draw(t, "from")
			to := tables[(from+rapid.IntRange(1, 4).Draw(t, "to"))%5]
			tell(tables[from], to, now, true)
			if last, _, _, _ := to.Word(ada); last > time.Minute || to.CheckedAt(ada) > time.Minute {
				t.Fatalf("ada was last heard at 1m, but word says %v, checked at %v", last, to.CheckedAt(ada))
			}
		}
	})
}

func TestWordOfALossDoesNotWaitItsTurnInALargeIsland(t *testing.T) {
	teller, wiped := newTable("ben", 1), newTable("ada", 1)
	tell(wiped, teller, time.Minute, true)
	wiped.disk.ID++
	for now := time.Minute + 3*time.Second; now < 2*time.Minute; now += 3 * time.Second {
		tell(wiped, teller, now, true)
		beacon(teller, now)
	}
	for n := range 300 {
		tell(newTable(fmt.Sprint("device-", n), 1), teller, 2*time.Minute, true)
	}
	newcomer := newTable("cleo", 1)
	for now := 2 * time.Minute; now <= 2*time.Minute+worthAiring+3*time.Second; now += 3 * time.Second {
		tell(wiped, teller, now, true)
		tell(teller, newcomer, now, true)
	}
	if _, disk, _, _ := newcomer.Word(ada); disk != wiped.disk.ID {
		t.Errorf("the newcomer has word of disk %x, not of %x", disk, wiped.disk.ID)
	}
}

// An owner once heard a few frames of its wiped backup, though no beacon, and so ignored all word of the new disk.
func TestOlderWordTellsTheDiskOfADeviceThatIsBarelyHeard(t *testing.T) {
	wiped, teller, edge := newTable("ada", 1), newTable("ben", 1), newTable("cleo", 1)
	tell(wiped, teller, time.Minute, true)
	heard := time.Minute + 5*time.Second
	meet(edge, heard, &sender{ada, 1 << 32})
	tell(teller, edge, heard+time.Second, true)
	if last, disk, _, _ := edge.Word(ada); disk != wiped.disk.ID || last < heard {
		t.Errorf("word of disk %x at %v, not of %x at %v", disk, last, wiped.disk.ID, heard)
	}
}

func FuzzHear(f *testing.F) {
	b := newTable("ben", 1)
	tell(newTable("cleo", 1), b, time.Minute, true)
	f.Add([]byte(beacon(b, 2*time.Minute)))
	f.Add([]byte(beacon(newTable("cleo", 1), 0))) // a name that is not the sender's
	f.Add(sent(b.Prove))
	f.Fuzz(func(t *testing.T, payload []byte) {
		const now = time.Hour
		a := newTable("ada", 1)
		r := wire.NewReader(payload)
		a.ReadBeacon(now, ben, &r, true, true)
		peer{Table: a}.hear(now, frame{wire.Header{From: ben}, payload})
		sent(func(out *wire.Outbox) { a.HearOwnName(now, wire.Header{}, payload, out) })
		if name := a.Name(ben); name != "" && item.IDOf(name) != ben || a.Proven(ben) || a.HasTwin(now) {
			t.Errorf("ben is called %q, proven %v; twin %v", name, a.Proven(ben), a.HasTwin(now))
		}
		for _, d := range a.list {
			if last, _, _, _ := a.Word(d.id); last > now || a.CheckedAt(d.id) > now {
				t.Errorf("word of %x comes from the future", d.id)
			}
		}
	})
}

// The seeded search found an owner at the end of a chain that never had word of its backup.
func TestWordReachesANeighbourThatAnotherTellerMisses(t *testing.T) {
	far, teller, between, end := newTable("ada", 1), newTable("ben", 1), newTable("cleo", 1), newTable("dan", 1)
	now := time.Second
	for ; now < 5*time.Minute; now += 3 * time.Second {
		tell(far, teller, now, true)
		tell(far, between, now, true)
		tell(teller, between, now, true)
		if now%(12*time.Second) == 4*time.Second { // the teller is always first
			tell(between, end, now, true)
		}
	}
	if last, _, _, ok := end.Word(ada); !ok || now-last > 2*worthAiring {
		t.Errorf("at %v the last word is %v (%v)", now, last, ok)
	}
}

func TestWordOfAStartIsRepeatedThoughAllSeemToHaveHeardIt(t *testing.T) {
	far, teller, between := newTable("ada", 1), newTable("ben", 1), newTable("cleo", 1)
	tell(far, teller, time.Minute, true)
	meet(between, time.Minute, &sender{ben, 1 << 32})
	r := wire.NewReader(beacon(teller, time.Minute))
	between.ReadBeacon(time.Minute, ben, &r, true, true)
	for n := range airings + 1 {
		end := newTable("dan", 1)
		tell(between, end, time.Minute+time.Duration(n)*time.Second, true)
		if _, _, _, ok := end.Word(ada); ok != (n < airings) {
			t.Errorf("beacon %d had word of the start: %v", n+1, ok)
		}
	}
}

func TestTellersAreTheThreeWithTheFreshestWord(t *testing.T) {
	table := newTable("ben", 1)
	for _, told := range []teller{{1, -5}, {2, 30}, {3, 20}, {4, -9}, {5, 25}, {3, 40}} {
		table.device(ada).noteTeller(told)
	}
	if got := table.Tellers(ada); !slices.Equal(got, []item.DeviceID{3, 2, 5}) {
		t.Errorf("the tellers are %v", got)
	}
}

func TestARestartedNeighbourIsToldRecentWordOfFarDevicesAgain(t *testing.T) {
	for age, want := range map[time.Duration]bool{time.Minute: true, 10 * time.Minute: false} {
		a, b, c := newTable("ada", 1), newTable("ben", 1), newTable("cleo", 1)
		tell(a, b, time.Minute, true)
		tell(c, b, time.Minute, true)
		for range airings {
			tell(b, c, time.Minute, true)
		}
		now, restarted := time.Minute+age, newTable("cleo", 2)
		restarted.disk.Starts++
		meet(b, now, start(restarted.self, 2))
		r := wire.NewReader(beacon(restarted, now))
		b.ReadBeacon(now, restarted.self, &r, true, false)
		tell(b, restarted, now, true)
		if _, _, _, told := restarted.Word(ada); told != want {
			t.Errorf("word that is %v old was told again: %v", age, told)
		}
	}
}
