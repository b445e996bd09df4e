package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
)

func TestRestoringADisplacedVersionEndsItsNotice(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	owner.save("note", "2 trapped")
	exported := owner.head(0)
	owner.wipeApart(0)
	owner.hearNews(backup)
	owner.expect(writing.Saved, writing.Request{Name: "note", Delete: true})
	if told := owner.Displaced(exported.Key()); told != exported.Version {
		t.Fatalf("after the deletion, readers are told of version %d", told)
	}
	same := item.SameAs{Version: exported.Version, Restored: true}
	owner.expect(writing.Saved, writing.Request{Name: "note", Body: exported.Body(), Type: item.MarkSame("", same), Restores: &exported.Commit})
	c.run(time.Minute)
	for n, d := range c.devices {
		if told := d.Displaced(exported.Key()); told != 0 {
			t.Errorf("device %d still tells of version %d", n, told)
		}
	}
}
