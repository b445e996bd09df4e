package page_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/device/api/schema"
)

// Bug 1641.
func TestATAKEmergencyHasItsBannerUntilAnotherDeviceCancelsIt(t *testing.T) {
	ada, bo := newPair(t)
	say := func(at member, kind string) {
		e := cot.New("help", kind, time.Now())
		e.Detail("remarks").SetText(fmt.Sprint(time.Now()))
		at.save("tak/help", string(e.Bytes()), client.WriteOptions{Type: schema.EventType, Urgent: true})
	}
	say(ada, "b-a-o-tbl")
	browsers := []browser{bo.open("device"), ada.open("device")}
	browsers[0].see("Urgent: ")
	must(bo.Get(t.Context(), "ada", "tak/help", client.ReadOptions{Wait: time.Minute}))
	say(bo, "b-a-o-can")
	browsers[0].seeGone("#banner a")

	// The cancellation is urgent too, and is no alarm.
	bo.save("gas", "leak", client.WriteOptions{Urgent: true})
	browsers[1].see("Urgent: gas")
	browsers[1].seeNo("+1")

	say(ada, "b-a-o-tbl")
	browsers[0].see("Urgent: ")
}

// Bug 3303. A deletion has no place, so the map's listing does not change.
func TestAMarkerThatADeletionDisputesLaterIsStriped(t *testing.T) {
	ada, bo := newPair(t)
	lat, lon := start.Degrees()
	marker, deletion := cot.New("gas", "b-m-p-s-m", time.Now()), cot.New("gone", "t-x-d-d", time.Now().Add(-time.Minute))
	marker.SetPoint(client.Place{Lat: lat, Lon: lon})
	deletion.Detail("link").CreateAttr("uid", "gas")
	ada.save("tak/gas", string(marker.Bytes()), client.WriteOptions{Type: schema.EventType})
	b := ada.open(atStart + "&only=picture")
	b.await(`performance.getEntriesByType("resource").some(({ name }) => name.includes("/v1/features"))`)
	bo.save("tak/gas", string(deletion.Bytes()), client.WriteOptions{Type: schema.EventType, NoPlace: true})
	b.see("Disputed")
}
