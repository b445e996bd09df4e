package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// Every message crosses a link that may put an age out by a second. This crew's news tells no blur, so only custody can.
func TestTheBlurOfAnAgeGoesWithEachBackup(t *testing.T) { // bug 1276
	c := newCrew(t, 1, 3)
	owner, first, second := c.devices[0], c.devices[1], c.devices[2]
	overLinks := func(d time.Duration) {
		for end := c.now + d; c.now < end; c.step() {
			for n, m := range c.air {
				c.air[n].payload = holding.Broadcast(m.payload).HeldUp(0, time.Second)
			}
		}
	}
	second.island, second.newsless = 1, true
	c.run(time.Second)
	write := owner.begin(writing.Request{Name: "note", Body: []byte("text")})
	overLinks(time.Second)
	version := c.await(write).Version

	owner.wipe()
	owner.stalled, owner.mum = true, true
	overLinks(time.Second)
	owner.kill()
	second.island = 0
	overLinks(time.Minute)
	c.expectHolders(store.Pinned, "text", 1, 2)
	for links, d := range []*member{first, second} {
		i, _ := d.Store.Find(item.KeyOf(owner.id.Device, "note"))
		if got, want := d.Store.Blur(i, version), time.Duration(links+1)*time.Second; got != want {
			t.Errorf("behind %d links the blur is %v, want %v", links+1, got, want)
		}
	}
}
