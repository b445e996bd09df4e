package presence

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Each device that notices a loss dates it by its own meeting, so word of it comes again and again.
func TestACheckOutlastsManyWordsOfALaterLoss(t *testing.T) {
	const sum = 7
	table := newTable("ben", 1)
	d := table.device(ada)
	table.Listed(ada, 1, sum)
	table.noteCheck(d, check{Vouching{Sum: sum}, time.Hour})
	for now := time.Hour + 4*time.Second; now < time.Hour+time.Minute; now += 2 * time.Second {
		d.lostAt = now - time.Second
		table.noteCheck(d, check{Vouching{Sum: sum, Run: 2}, now})
		if at, _ := table.VouchedAt(ada, 1); at != time.Hour {
			t.Fatalf("at %v an old version was last vouched for at %v", now, at)
		}
	}
}

func TestWordCountsThoughANewerVersionHasOvertakenIt(t *testing.T) {
	table := newTable("ben", 1)
	table.Listed(ada, 10, 1)
	table.Listed(ada, 20, 2)
	table.noteCheck(table.device(ada), check{Vouching{Sum: 1}, time.Hour})
	older, _ := table.VouchedAt(ada, 10)
	if newer, _ := table.VouchedAt(ada, 20); older != time.Hour || newer != wire.LongAgo {
		t.Errorf("the older is vouched for at %v, and the newer at %v", older, newer)
	}
}

// A repeat is numbered just above the version that it was written over, which can be the owner's oldest.
func TestWordOutlastsAVersionThatComesWithALowNumber(t *testing.T) {
	table := newTable("ben", 1)
	table.Listed(ada, 10, 1)
	table.Listed(ada, 20, 2)
	table.noteCheck(table.device(ada), check{Vouching{Sum: 2}, time.Hour})
	table.Listed(ada, 11, 3)
	other, _ := table.VouchedAt(ada, 20)
	if repeat, _ := table.VouchedAt(ada, 11); other != time.Hour || repeat != wire.LongAgo {
		t.Errorf("the other item is vouched for at %v, and the repeat at %v", other, repeat)
	}
}

// The owner forgets and learns at will, and the reader hears of any versions, in any order.
func TestWordCoversOnlyVersionsThatItsOwnerListedThen(t *testing.T) {
	type catalog [3]item.Version
	sum := func(c catalog) (sum uint32) {
		for key, version := range c {
			sum ^= uint32(item.VersionHash(item.Key(key), version))
		}
		return sum
	}
	rapid.Check(t, func(t *rapid.T) {
		table, readers, owners := newTable("ben", 1), []catalog{{}}, []catalog{}
		for range 120 {
			c, key := readers[len(readers)-1], rapid.IntRange(0, 2).Draw(t, "item")
			if rapid.Bool().Draw(t, "news") {
				c[key] += item.Version(rapid.IntRange(1, 9).Draw(t, "step"))
				readers = append(readers, c)
				table.Listed(ada, c[key], sum(c))
			} else {
				owners = append(owners, rapid.SampledFrom(readers).Draw(t, "the owner's"))
				table.noteCheck(table.device(ada), check{Vouching{Sum: sum(owners[len(owners)-1])}, time.Duration(len(owners) - 1)})
			}
			for key, version := range c {
				if at, _ := table.VouchedAt(ada, version); at != wire.LongAgo && owners[at][key] != version {
					t.Fatalf("word of %v covers item %d of %v", owners[at], key, c)
				}
			}
		}
	})
}
