package district

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
)

// threeInLine has items 0 and 1 on device 0 and item 2 on device 2. Item 1 does not exist yet.
func threeInLine(t *testing.T) *District {
	d, err := New(&scenario.Scenario{
		Settings: scenario.DefaultSettings("test", 10),
		Movement: mobility.Still(mobility.Point{}, mobility.Point{X: 60}, mobility.Point{X: 100}),
		Items: []scenario.Item{
			{Owner: 0, Name: "a", Bytes: 5003, Exists: true}, {Owner: 0, Name: "b", Bytes: 10}, {Owner: 2, Name: "c", Exists: true},
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func provisioned(t *testing.T, d *District, device int) *fake.Disk {
	folder := fake.NewPool().NewDisk(1)
	if err := d.Provision(device, folder); err != nil {
		t.Fatal(err)
	}
	folder.Crash()
	return folder
}

func itemsOn(t *testing.T, d *District, device int, folder *fake.Disk) (items []int32) {
	bodies, err := d.Inspect(device, folder)
	if err != nil {
		t.Fatal(err)
	}
	for _, body := range bodies {
		items = append(items, body.Item)
	}
	slices.Sort(items)
	return items
}

func TestItemsStartOnTheOwnerAndItsNearestDevice(t *testing.T) {
	d := threeInLine(t)
	for device, want := range [][]int32{{0}, {0, 2}, {2}} {
		if got := itemsOn(t, d, device, provisioned(t, d, device)); !slices.Equal(got, want) {
			t.Errorf("device %d holds %v, want %v", device, got, want)
		}
	}
}

func TestFoldersKnowTheCatalogTheirPartnersAndAges(t *testing.T) {
	d := threeInLine(t)
	var stores []*store.Store
	for device := range 2 {
		s, err := store.Open(provisioned(t, d, device), d.Identities[device], Wall(7*time.Second), 0)
		if err != nil {
			t.Fatal(err)
		}
		stores = append(stores, s)
	}
	for device, s := range stores {
		index, _ := s.Find(item.KeyOf("d000", "a"))
		body, _ := s.Held(index)
		if age := s.Epoch() - s.Entry(index).SavedAt; s.Len() != 2 || age != 7*time.Second {
			t.Errorf("device %d knows %d items, and an age of %v", device, s.Len(), age)
		}
		if other := 1 - device; body.Partner != d.Identities[other].DeviceID || body.PartnerDisk != stores[other].DiskID() {
			t.Errorf("device %d does not name its partner: %+v", device, body)
		}
	}
}

func TestBodiesLeavesOutDamagedFiles(t *testing.T) {
	d := threeInLine(t)
	folder := provisioned(t, d, 1)
	files, _ := store.BodyFiles(folder)
	for _, file := range files {
		folder.Damage(file.Name)
	}
	if got := itemsOn(t, d, 1, folder); len(files) != 2 || len(got) != 0 {
		t.Errorf("of %d damaged files, items %v count as held", len(files), got)
	}
}

func TestAWriteChangesOnePlaceOfTheLastBody(t *testing.T) {
	d := threeInLine(t)
	clients, last := d.NewClients(), d.FirstBody(0)
	for _, changed := range []int{100, 1000, 9999, 50} {
		row, body := clients.Begin(scenario.Op{Kind: scenario.Write, Changed: changed})
		from, to := 0, len(body)
		for from < to && body[from] == last[from] {
			from++
		}
		for from < to && body[to-1] == last[to-1] {
			to--
		}
		// A new byte at either end may equal the old one.
		if want := min(changed, len(last)); to-from > want || to-from < want-2 || row.Digest != record.DigestOf(body) {
			t.Errorf("a write of %d bytes changed %d to %d", changed, from, to)
		}
		last = body
	}
	if !bytes.Equal(d.FirstBody(0), threeInLine(t).FirstBody(0)) {
		t.Error("the same seed gave another body")
	}
}

func TestFloorsFollowTheClient(t *testing.T) {
	clients := threeInLine(t).NewClients()
	read := func(client, device int) record.Op {
		row, _ := clients.Begin(scenario.Op{Client: client, Device: device})
		return row
	}
	answer := func(row record.Op, version uint64) record.Outcome {
		row.Outcome, row.Version = record.OK, version
		return clients.End(row).Outcome
	}
	slow := read(7, 0)
	answer(read(7, 1), 5)
	if own, other := read(7, 2).Min, read(8, 1).Min; own != 5 || other != 0 {
		t.Errorf("floors are %d and %d, want 5 and 0", own, other)
	}
	if got := answer(slow, 4); got != record.OnlyOlder {
		t.Errorf("a late, older answer counts as %v", got)
	}
	if got := answer(read(7, 0), 4); got != record.OK {
		t.Errorf("an answer below the floor that was sent is hidden from the checker as %v", got)
	}
}

func TestARunTooLongToCheckIsRefusedAtItsStart(t *testing.T) {
	d := threeInLine(t)
	for days, wantRefusal := range map[int]bool{13: false, 15: true, 366: true} {
		d.Seconds = days * 24 * 3600
		if _, err := d.NewRecorder("", "cairn", false, false); (err != nil) != wantRefusal {
			t.Errorf("%d days: %v", days, err)
		}
	}
}

// An owner vouches for nothing that it finds in a copy.
func TestAProvisionedFolderIsNoCopy(t *testing.T) {
	d := threeInLine(t)
	folder, err := disk.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	if err := d.Provision(0, folder); err != nil {
		t.Fatal(err)
	}
	origin := store.OriginOf(folder.Stamp)
	s, err := store.Open(folder, d.Identities[0], Wall(0), 1)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if s.NoteOrigin(origin); s.FoundCopied() {
		t.Error("the first start takes the folder for a copy")
	}
}

func TestInARegionOnlyTheBaseBeginsWithTheNamesOfOtherSites(t *testing.T) {
	crews, seconds, items := 4, 10, 400
	s, err := scenario.Overrides{Crews: &crews, Seconds: &seconds, Items: &items}.Load("region")
	if err != nil {
		t.Fatal(err)
	}
	d, err := New(s)
	if err != nil {
		t.Fatal(err)
	}
	base := d.Devices() - 1
	for _, device := range []int{0, base - 1, base} {
		catalog, err := store.Open(provisioned(t, d, device), d.Identities[device], Wall(0), 1)
		if err != nil {
			t.Fatal(err)
		}
		for i, it := range d.Items {
			_, knows := catalog.Find(item.KeyOf(d.Owner(i), it.Name))
			if want := it.Exists && (device == base || d.SiteOf(device) == d.SiteOf(it.Owner)); knows != want {
				t.Fatalf("%s knows %s: %t", d.NameOf(device), it.Name, knows)
			}
		}
	}
}
