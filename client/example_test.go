package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"example.com/cairn/client"
	"example.com/cairn/internal/testing/crewtest"
)

// twoDevices starts the devices ada and bo, in reach of each other, and returns their URLs.
func twoDevices() (adaURL, boURL string, stop func()) {
	crew := crewtest.New()
	ada, bo := crew.Add("ada", 0), crew.Add("bo", 0)
	crewtest.AwaitNeighbour(ada, bo)
	return ada.URL, bo.URL, crew.Close
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

// Clients that share their floors never go backwards, whichever device they ask.
func Example() {
	adaURL, boURL, stop := twoDevices()
	defer stop()
	ctx, floors := context.Background(), new(client.MemoryFloors)
	ada := must(client.New(client.Config{URL: adaURL, Floors: floors}))
	bo := must(client.New(client.Config{URL: boURL, Floors: floors}))

	written := must(ada.Put(ctx, "block7/victims", []byte("two people, cellar"), client.WriteOptions{Type: "text/plain"}))
	got := must(bo.Get(ctx, "ada", "block7/victims", client.ReadOptions{}))
	fmt.Println(got.Owner, string(got.Body), got.Version == written.Version)

	must(ada.Delete(ctx, "block7/victims", client.WriteOptions{IfVersion: written.Version}))
	_, err := bo.Get(ctx, "ada", "block7/victims", client.ReadOptions{})
	fmt.Println(errors.Is(err, client.ErrDeleted))
	// Output:
	// ada two people, cellar true
	// true
}

// A write has four outcomes, and a person must be told which it was.
func ExampleClient_Put() {
	crew := crewtest.New()
	defer crew.Close()
	alone := must(client.New(client.Config{URL: crew.Add("ada", 0).URL}))

	for _, queue := range []bool{false, true} {
		options := client.WriteOptions{Queue: queue, Wait: client.NoWait}
		switch written, err := alone.Put(context.Background(), "block7/victims", []byte("one person"), options); {
		case errors.Is(err, client.ErrUnconfirmed):
			fmt.Println("unconfirmed: repeat it later with the error's IdempotencyKey")
		case err != nil:
			fmt.Println("not saved")
		case written.Queued != nil:
			fmt.Println("on this device only")
		default:
			fmt.Println("saved on two devices")
		}
	}
	// Output:
	// not saved
	// on this device only
}

// A watch from a listing's cursor misses nothing that happens in between.
func ExampleClient_Watch() {
	adaURL, boURL, stop := twoDevices()
	defer stop()
	ctx, hazards := context.Background(), client.Filter{Prefix: "hazard/"}
	ada, bo := must(client.New(client.Config{URL: adaURL})), must(client.New(client.Config{URL: boURL}))

	var cursor string
	for page, err := range bo.List(ctx, client.Query{Filter: hazards}) {
		cursor = must(page, err).Cursor
		fmt.Println(len(page.Items), "hazards so far")
	}
	must(ada.Put(ctx, "hazard/gas", []byte("leak at the north gate"), client.WriteOptions{}))
	for event, err := range bo.Watch(ctx, hazards, cursor) {
		if must(event, err).Kind == client.EventVersion {
			fmt.Println(event.Owner, "saved", event.Name)
			break
		}
	}
	// Output:
	// 0 hazards so far
	// ada saved hazard/gas
}
