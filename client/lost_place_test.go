package client_test

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"testing"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/crewtest"
	"example.com/cairn/internal/testing/longtest"
)

func TestACorrectedPlaceStandsWithoutTheEarlierBody(t *testing.T) { // bug 1313
	longtest.Slow(t)
	t.Parallel()
	const layer = "application/geo+json"
	marker := func(lat float64, padding int) []byte {
		return append(fmt.Appendf(nil, `{"type": "Point", "coordinates": [9.9, %v]}`, lat), bytes.Repeat([]byte(" "), padding)...)
	}
	corrected := &client.Place{Lat: 53.6, Lon: 10}
	cases := map[string]struct {
		first   client.WriteOptions
		padding int
		queued  bool // before the catalog has come
		want    *client.Place
	}{
		"corrected": {first: client.WriteOptions{Place: corrected}, want: corrected},
		"queued":    {first: client.WriteOptions{Place: corrected}, queued: true, want: corrected},
		"large":     {first: client.WriteOptions{Place: corrected}, padding: schema.LargeAbove, want: corrected},
		"withheld":  {first: client.WriteOptions{NoPlace: true}},
		"moved":     {want: &client.Place{Lat: 53.4, Lon: 9.9}},
	}
	crew := crewtest.New()
	defer crew.Close()
	ada, bo, cy := crew.Add("ada", 0), crew.Add("bo", 0), crew.Add("cy", 1)
	crewtest.AwaitNeighbour(ada, bo)
	device := must(client.New(client.Config{URL: ada.URL}))
	for name, c := range cases {
		c.first.Type, c.first.Wait = layer, schema.MaxWait
		must(device.Put(t.Context(), name, marker(53.5, c.padding), c.first))
	}
	for _, d := range []*crewtest.Device{ada, bo, cy} {
		d.Stop()
	}
	lost := must(node.OpenStopped(must(identity.Load(ada.IdentityFile)), ada.DataDir))
	for name := range cases {
		sealed, _, _ := lost.Export("ada", name)
		cy.LearnAll(store.ListingOf(sealed, 0))
	}
	must(0, lost.Close())
	must(0, os.RemoveAll(ada.DataDir))
	ada.MoveTo(1)
	ada.Start()
	device = must(client.New(client.Config{URL: ada.URL}))
	queued := must(device.Put(t.Context(), "queued", marker(53.4, 0), client.WriteOptions{Type: layer, Queue: true, Wait: client.NoWait})).Queued
	cy.Start()
	crewtest.AwaitNeighbour(ada, cy)
	for _, name := range []string{"queued", "corrected", "large", "withheld", "moved"} {
		options := client.WriteOptions{Type: layer, Wait: schema.MaxWait}
		if cases[name].queued {
			options.IdempotencyKey, options.Queue = queued.IdempotencyKey, true
		}
		must(device.Put(t.Context(), name, marker(53.4, cases[name].padding), options))
		if got := must(device.Get(t.Context(), "ada", name, client.ReadOptions{})); !reflect.DeepEqual(got.Place, cases[name].want) || got.Type != layer {
			t.Errorf("%s is at %v, with the type %q", name, got.Place, got.Type)
		}
	}
}
