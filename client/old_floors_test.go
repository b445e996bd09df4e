package client_test

import (
	"os"
	"testing"

	"example.com/cairn/client"
)

// Each release's command line has read the same version.
func TestTheFloorsOfEachReleaseStillCount(t *testing.T) {
	for _, release := range []string{"800e303", "41fce4a", "d3c70b5", "b5f928ba", "8756eff2"} {
		folder := t.TempDir()
		if err := os.CopyFS(folder, os.DirFS("testdata/floors/"+release)); err != nil {
			t.Fatal(err)
		}
		if floor, err := client.FolderFloors(folder).Raise(client.ItemID{Incident: "429e019d6f3ef9e3", Owner: "bo", Name: "road"}, 0); floor != 1886889432634700 || err != nil {
			t.Errorf("the floor of %s is %d, %v", release, floor, err)
		}
	}
}
