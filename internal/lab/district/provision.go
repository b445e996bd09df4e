package district

import (
	"errors"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/pack"
	"example.com/cairn/internal/storage/store"
)

// HeadStart is how long before time 0 the data folders are dated, so that nodes can start before it.
const HeadStart = 10 * time.Minute

// firstLine is that of the versions which were saved before the run.
const firstLine = 1

// Wall returns the true wall clock at a time of the scenario. It is the same in every run.
func Wall(t time.Duration) time.Time { return time.Unix(1_800_000_000, 0).Add(t) }

// listExisting makes the catalogs of the items that were saved before the run: one for each knowledge that a device has of them.
func (d *District) listExisting() (err error) {
	for i, it := range d.Items {
		if it.Exists {
			packed := 0
			if d.Packs > 1 {
				packed = len(pack.Pack(d.FirstBody(i)))
			}
			d.existing = append(d.existing, i)
			d.listings = append(d.listings, store.Listing{
				Owner: d.Owner(i), Name: it.Name, Type: ContentType, Place: it.Place(), Version: d.firstVersion(i, it.Edited), Size: it.Bytes, Packed: packed,
			})
		}
	}
	d.catalogs = map[knowledge]*store.Template{}
	for device := range d.Devices() {
		if k := d.knowledgeOf(device); d.catalogs[k] == nil && err == nil {
			d.catalogs[k], err = store.NewTemplate(d.listingsOf(k))
		}
	}
	return err
}

// firstVersion returns the number under which an item was saved so long before the run.
func (d *District) firstVersion(i int, ago time.Duration) item.Version {
	return item.Version(uint64(Wall(-HeadStart-ago).Unix())<<item.VersionRandomBits | d.Draw("version", i, 0)%(1<<item.VersionRandomBits))
}

// listingsOf returns a catalog, for a folder that is dated HeadStart before its device was last on.
func (d *District) listingsOf(k knowledge) (listings []store.Listing) {
	for index, i := range d.existing {
		l := d.listings[index]
		if saved, exists := d.Items[i].SavedBy(k.ago); exists && k.includes(l) {
			if l.SavedAt = HeadStart + k.ago - saved; saved != d.Items[i].Edited {
				l.Version = d.firstVersion(i, saved)
			}
			listings = append(listings, l)
		}
	}
	return listings
}

// Template returns the catalog with which a device's data folder begins.
func (d *District) Template(device int) *store.Template { return d.catalogs[d.knowledgeOf(device)] }

// listNearest returns each device's nearest other at time 0 that knows all its items, or -1.
func (d *District) listNearest() []int {
	at := d.Movement.Cursor().Positions(0)
	nearest := make([]int, len(at))
	for a := range at {
		nearest[a] = -1
		least := math.Inf(1)
		for b := range at {
			if step := at[a].Sub(at[b]); a != b && step.X*step.X+step.Y*step.Y < least && d.knowsItemsOf(b, a) {
				nearest[a], least = b, step.X*step.X+step.Y*step.Y
			}
		}
	}
	return nearest
}

// listFirstWrites returns a saved write of each existing item.
func (d *District) listFirstWrites() (rows []record.Op) {
	for index, i := range d.existing {
		owner := int32(d.Items[i].Owner)
		rows = append(rows, record.Op{
			Kind: record.Write, Outcome: record.Saved, Client: owner, Device: owner, Item: int32(i), Age: record.MsOf(d.Items[i].Edited),
			Version: uint64(d.listings[index].Version), Digest: record.DigestOf(d.FirstBody(i)),
		})
	}
	return rows
}

// Provision fills a device's empty data folder as it is at time 0: its
// catalog, its own items, and backups for the devices to which it is nearest.
func (d *District) Provision(device int, folder disk.FS) (err error) {
	var origin store.Origin
	if stamped, ok := folder.(interface{ Stamp(string) disk.Stamp }); ok {
		origin = store.OriginOf(stamped.Stamp)
	}
	s, err := d.Template(device).Open(folder, d.Identities[device], Wall(-HeadStart-d.offFor[device]), d.Draw("disk", device, 0))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	s.NoteOrigin(origin) // or the node would take the folder for a copy, and vouch for none of its items
	for index, i := range d.existing {
		listing, owner := &d.listings[index], d.Items[i].Owner
		partner := owner
		if device == owner {
			partner = d.nearest[owner]
		} else if device != d.nearest[owner] {
			continue
		}
		at, _ := s.Find(item.KeyOf(listing.Owner, listing.Name))
		body := store.Body{Index: at, Version: listing.Version, Role: store.Pinned, Since: s.Entry(at).SavedAt}
		if partner >= 0 {
			body.Partner, body.PartnerDisk = d.Identities[partner].DeviceID, d.diskIDs[partner]
		}
		commit := item.Commit{Name: listing.Name, Type: listing.Type, Place: listing.Place, Version: listing.Version, Line: firstLine}
		if err := s.Put(body, d.Identities[owner].Seal(commit, d.FirstBody(i))); err != nil {
			return err
		}
	}
	return nil
}

// listDiskIDs finds out on scratch disks what Provision will call each disk:
// a backup names its partner's, which may be on another machine.
func (d *District) listDiskIDs() (ids []uint32, err error) {
	pool := fake.NewPool()
	for device := range d.Identities {
		s, err := store.Open(pool.NewDisk(0), d.Identities[device], Wall(-HeadStart-d.offFor[device]), d.Draw("disk", device, 0))
		if err != nil {
			return nil, err
		}
		ids = append(ids, s.DiskID())
	}
	return ids, nil
}

// Inspect lists the versions that really lie in a device's folder. It skips files that are torn or damaged.
func (d *District) Inspect(device int, folder disk.FS) ([]record.Body, error) {
	return d.InspectWith(device, folder, func(_ int, s *item.Sealed) record.Digest { return record.DigestOf(s.Body()) })
}

// InspectWith is Inspect for a caller that has a quicker way to a body's digest.
func (d *District) InspectWith(device int, folder disk.FS, digest func(int, *item.Sealed) record.Digest) (rows []record.Body, err error) {
	if folder, err = store.Unbundled(folder); err != nil {
		return nil, err
	}
	files, err := store.BodyFiles(folder)
	if err != nil {
		return nil, err
	}
	hasFile := map[item.Key]bool{}
	for _, file := range files {
		hasFile[file.Key] = true
	}
	for _, file := range files {
		content, err := folder.ReadFile(file.Name)
		if err != nil {
			return nil, err
		}
		i, known := d.ItemOf(file.Key)
		sealed, err := item.Parse(content)
		if !known || err != nil || sealed.Version != file.Version || d.Identities[device].VerifyCommit(&sealed.Commit) != nil {
			continue
		}
		row := record.Body{Device: int32(device), Item: int32(i), Version: uint64(sealed.Version), Bytes: int32(len(content)), SetAside: file.Role.SetAside()}
		row.Bare = slices.ContainsFunc(chunks.Parts(sealed), func(p chunks.Part) bool { return !hasFile[p.Key] })
		if !sealed.Deleted {
			if row.Digest = digest(i, sealed); row.Digest != record.Shorten(sealed.Digest) {
				continue
			}
		}
		rows = append(rows, row)
	}
	return rows, nil
}
