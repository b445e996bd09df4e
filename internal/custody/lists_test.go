package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
)

func TestFetchingAListThatIsOverTheLimitEnds(t *testing.T) {
	const key, top = item.Key(1), item.Version(maxEntries + 100)
	c := newCrew(t, 1, 2)
	holder, asker := c.devices[0], c.devices[1]
	for v := item.Version(1); v <= top; v++ {
		holder.lists.add(key, history.Entry{Version: v, Parent: v - 1, Mark: item.Mark(v)})
	}
	asker.lists.add(key, history.Entry{Version: top + 1, Parent: top, Mark: 1})
	ended := false
	asker.lists.fill(holder.self, versionID{key, top + 1}, func() { ended = true })
	for end := c.now + 2*time.Minute; !ended && c.now < end; {
		c.run(time.Second)
	}
	if gap := asker.lists.of[key].Gap(top + 1); !ended || gap != top+1-maxEntries {
		t.Errorf("it has ended: %v, and the list reaches down from %d to %d", ended, top+1, gap+1)
	}
}
