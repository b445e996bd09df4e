package node

import (
	"crypto/rand"
	"fmt"
	"testing"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/noise"
)

func TestNoCopyIsEvictedBeforeItIsHandedOver(t *testing.T) {
	const maps = 15
	incident := must(identity.NewIncident("flood", rand.Reader))
	base, ada := must(incident.Enroll("base", rand.Reader)), must(incident.Enroll("ada", rand.Reader))
	d := must(Open(Config{Identity: ada, DataDir: t.TempDir(), BudgetBytes: 2_000_000}))
	defer d.Close()
	take := func(n int) error {
		_, err := d.Import(base.Seal(item.Commit{Name: fmt.Sprint(n), Version: 5}, noise.Bytes(100_000)).Bytes, 0)
		return err
	}
	for n := range maps {
		must(0, take(n))
	}
	for n := range maps {
		d.Handover([]item.DeviceID{item.IDOf("bo")})
		_ = take(maps + n) // there is no room for most
	}
	for n := range maps {
		if !d.Has(item.KeyOf("base", fmt.Sprint(n)), 5) {
			t.Errorf("map %d is gone", n)
		}
	}
}
