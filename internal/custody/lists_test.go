package custody

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/item"
)

func TestFetchingAListThatIsOverTheLimitEnds(t *testing.T) {
	const key, top = item.Key(1), item.Version(holding.MaxEntries + 100)
	c := newCrew(t, 1, 2)
	holder, asker := c.devices[0], c.devices[1]
	for v := item.Version(1); v <= top; v++ {
		holder.Lists.Add(key, history.Entry{Version: v, Parent: v - 1, Mark: item.Mark(v)})
	}
	asker.Lists.Add(key, history.Entry{Version: top + 1, Parent: top, Mark: 1})
	ended := false
	asker.Lists.Fill(holder.Self, holding.VersionID{Key: key, Version: top + 1}, func() { ended = true })
	for end := c.now + 2*time.Minute; !ended && c.now < end; {
		c.run(time.Second)
	}
	if gap := asker.Lists.Of[key].Gap(top + 1); !ended || gap != top+1-holding.MaxEntries {
		t.Errorf("it has ended: %v, and the list reaches down from %d to %d", ended, top+1, gap+1)
	}
}

func TestWhatAFullListHasForgottenIsNotFetchedForEachWrite(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	first := owner.save("note", "one")
	owner.save("note", "two")
	for v := item.Version(1); v < holding.MaxEntries; v++ {
		backup.Lists.Add(1, history.Entry{Version: v, Parent: v - 1, Mark: item.Mark(v)})
	}
	if _, listed := backup.Lists.Of[owner.KeyOf(0)].Search(first); listed {
		t.Fatal("the backup still lists the first write")
	}
	c.log = nil
	owner.save("note", "three")
	if slices.ContainsFunc(c.log, func(m sent) bool { return holding.Op(m.payload[0]) == holding.OpAskList }) {
		t.Error("the backup asks for the entries that it has had no room for")
	}
}
