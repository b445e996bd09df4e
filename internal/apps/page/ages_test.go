package page_test

import (
	"testing"
	"time"

	"example.com/cairn/client"
)

// restartWithoutClock switches a lone device off for a time that it cannot tell.
func (m member) restartWithoutClock() {
	m.Stop()
	m.Skew = -24 * time.Hour
	m.Start()
}

func TestAnAgeThatIsOnlyALowerBoundIsMarkedEverywhere(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("gas", "keep out", client.WriteOptions{Urgent: true})
	bo.put("gas/@ada/shut off", "", about(ada.get("gas").Version))
	bo.MoveTo(1)
	must(bo.Put(t.Context(), "note", []byte("a saw"), client.WriteOptions{Queue: true}))
	bo.restartWithoutClock()

	// Every age on the screen is from before the start.
	const marked = `((text) => /at least \d+.s.ago/.test(text) && !/(?<!at least \d*)\d+.s.ago/.test(text))(document.body.innerText)`
	b := bo.open("items")
	for _, view := range [][2]string{{"Items", "shut off"}, {"gas", "Latest follow-up"}, {"Outbox", "a saw"}} {
		b.tap(view[0])
		b.see(view[1])
		b.await(marked)
		b.look("at-least-" + view[0])
	}
}

func TestALowerBoundPutsNoFollowUpAboveANewerOneOrOnANewerRecord(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "a dog", client.WriteOptions{})
	ada.replace("victims", "two people")
	bo.followUpByAge("evacuated", "")
	for _, words := range []string{"searched", "still there"} {
		bo.put("victims/@ada/"+words, "", about(ada.get("victims").Version))
		time.Sleep(time.Second)
	}
	bo.MoveTo(1)
	bo.restartWithoutClock()
	b := bo.open("item?owner=ada&name=victims")
	b.seeInOrder("Latest follow-up: still there", "Or perhaps this is later: searched", "two people", "Perhaps about an earlier version", "evacuated")
	b.look("unordered")
}
