package policy

import (
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/noise"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var owner = must(must(identity.NewIncident("test", rand.NewChaCha8([32]byte{}))).Enroll("owner", rand.NewChaCha8([32]byte{1})))

// viewOf returns the view of device 1, alone, with a catalog of items of these sizes.
func viewOf(budget int64, sizes ...int) *View {
	catalog := must(store.Open(fake.NewPool().NewDisk(1), owner, time.Unix(1e9, 0), 1))
	for n, size := range sizes {
		must(catalog.Learn(store.Listing{Owner: owner.Device, Name: fmt.Sprint(n), Version: 1, Size: size - 1}))
	}
	return &View{Self: 1, BudgetBytes: budget, BitsPerSecond: 2_000_000, Catalog: catalog, Links: link.New(1, rand.New(rand.NewPCG(1, 1)))}
}

// read has a policy see so many reads of an item.
func read(p Policy, reader item.DeviceID, i store.Index, times int) {
	for range times {
		p.(Observer).Observe(i, reader)
	}
}

// keep stores a copy of an item.
func keep(v *View, p Policy, i store.Index) {
	s := owner.Seal(item.Commit{Name: v.Catalog.Name(i), Version: 1}, noise.Bytes(int(v.Catalog.Entry(i).Size)))
	if err := v.Catalog.Put(store.Body{Index: i, Version: 1, Role: store.Copy}, s); err != nil {
		panic(err)
	}
	p.(Stocker).Stored(i)
}

// meet has the view's device exchange beacons with device 2 for so long. They start 40 m apart, and part at the given speed.
func meet(v *View, d time.Duration, metresASecond float64) {
	ids, tables := []item.DeviceID{v.Self, 2}, []*link.Table{v.Links, link.New(2, rand.New(rand.NewPCG(2, 2)))}
	for counter, end := uint64(1), v.Now+d; v.Now < end; counter++ {
		v.Now += time.Second
		for from, table := range tables {
			table.Fix(v.Now, item.PlaceAt(50, 0).Moved(float64(from)*(40+metresASecond*float64(counter)), 0))
			var w wire.Writer
			table.AppendBeacon(v.Now, &w, time.Second)
			r := wire.NewReader(w)
			tables[1-from].Heard(v.Now, ids[from], counter)
			tables[1-from].ReadBeacon(v.Now, ids[from], &r)
			table.Tick(v.Now)
		}
	}
}
