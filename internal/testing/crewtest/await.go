package crewtest

import (
	"encoding/json"
	"net/http"
	"time"

	"example.com/cairn/internal/device/api/schema"
)

// patience only keeps a broken test from hanging.
const patience = 2 * time.Minute

// AwaitNeighbour returns once each device hears another and has levelled its catalog, so that it can save.
func AwaitNeighbour(devices ...*Device) {
	giveUp := time.Now().Add(patience)
	for _, d := range devices {
		for status := d.status(); status.Behind || len(status.Neighbours) == 0; status = d.status() {
			if time.Now().After(giveUp) {
				panic(status.Device + " found no neighbour")
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
}

func (d *Device) status() (status schema.Status) {
	response := must(http.Get(d.URL + "/v1/status"))
	defer response.Body.Close()
	check(json.NewDecoder(response.Body).Decode(&status))
	return status
}
