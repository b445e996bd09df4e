package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"

	"golang.org/x/text/unicode/norm"

	"example.com/cairn/internal/device/api/schema"
)

// Floors need not be listed, and a device cannot name a follow-up that it has never heard of. So each record has a row of notes
// among the floors, which hold, in place of a version, a hash of the name of each follow-up with a status that has been seen.

func statusNote(record ItemID, n int) ItemID {
	return ItemID{record.Incident, norm.NFC.String(record.Owner), fmt.Sprintf("%s\nfollow-up %d", norm.NFC.String(record.Name), n)}
}

// hashOfName could be a version, as any Floors must hold it.
func hashOfName(owner, name string) uint64 {
	sum := sha256.Sum256([]byte(norm.NFC.String(owner + "/" + name)))
	return binary.BigEndian.Uint64(sum[:])>>12 + 1
}

// Programs may race for a place in the row, and a floor keeps only the higher hash. So each place has two more notes, which let at most one through.
func gateOf(place ItemID) (bid, shut ItemID) {
	bid, shut = place, place
	bid.Name, shut.Name = place.Name+" bid", place.Name+" shut"
	return bid, shut
}

// statusNotes has 0 for a place that nobody has won.
func (c *Client) statusNotes(record ItemID) (hashes []uint64, _ error) {
	for {
		place := statusNote(record, len(hashes))
		hash, err := c.config.Floors.Raise(place, 0)
		if _, shut := gateOf(place); err == nil && hash == 0 {
			if isShut, err := c.config.Floors.Raise(shut, 0); err != nil || isShut == 0 {
				return hashes, err
			}
		} else if err != nil {
			return hashes, err
		}
		hashes = append(hashes, hash)
	}
}

// win reports whether a hash has a place to itself. A higher bid either comes before the last look here, or finds the gate shut.
func (c *Client) win(place ItemID, hash uint64) (bool, error) {
	floors := c.config.Floors
	bid, shut := gateOf(place)
	if _, err := floors.Raise(bid, hash); err != nil {
		return false, err
	}
	if isShut, err := floors.Raise(shut, 0); err != nil || isShut != 0 {
		return false, err
	}
	if _, err := floors.Raise(shut, 1); err != nil {
		return false, err
	}
	highest, err := floors.Raise(bid, 0)
	return err == nil && highest <= hash, err
}

var followUpName = regexp.MustCompile(`(?s)^(.+)/@([^/]+)/([^/]+)$`) // NAME/@OWNER/LABEL

// noteStatus is for an item that has been seen. It does nothing unless that is a follow-up with a status.
func (c *Client) noteStatus(id ItemID) error {
	kind, _, isOfRecord := schema.KindUnder(id.Name)
	if !isOfRecord {
		return nil
	}
	parts := followUpName.FindStringSubmatch(id.Name)
	if parts == nil || !kind.HasStatus(parts[3]) {
		return nil
	}
	record, hash := ItemID{id.Incident, parts[2], parts[1]}, hashOfName(id.Owner, id.Name)
	hashes, err := c.statusNotes(record)
	for n := len(hashes); err == nil && !slices.Contains(hashes, hash); n++ {
		var won bool
		if won, err = c.win(statusNote(record, n), hash); won {
			_, err = c.config.Floors.Raise(statusNote(record, n), hash)
			break
		}
	}
	return err
}

// hashedFloors is what FolderFloors has in place of ListedFloors.
type hashedFloors interface {
	Unnamed(incident string, known []Heard) (file string, _ error)
}

// noteEarlyFloors makes the notes that floors from before there were any lack.
// If the catalog has no name for one of those, the device lacks something that was seen, and it returns the file that lists them.
func (c *Client) noteEarlyFloors(ctx context.Context, incident string) (unnamed string, _ error) {
	switch floors := c.config.Floors.(type) {
	case ListedFloors:
		return "", c.noteListed(incident, floors)
	case hashedFloors:
		if unnamed, err := floors.Unnamed(incident, nil); unnamed == "" || err != nil {
			return "", err
		}
		known, err := c.noteCatalog(ctx, incident)
		if err != nil {
			return "", err
		}
		return floors.Unnamed(incident, known)
	}
	return "", nil
}

func (c *Client) noteListed(incident string, floors ListedFloors) error {
	if noted, err := floors.Raise(notedFromStart(incident), 0); noted != 0 || err != nil {
		return err
	}
	items, err := floors.Items(incident)
	for _, id := range items {
		err = cmp.Or(err, c.noteStatus(id))
	}
	if err == nil {
		_, err = floors.Raise(notedFromStart(incident), 1)
	}
	return err
}

// noteCatalog returns the catalog's items, each with all the numbers that a floor or a note of it may have.
func (c *Client) noteCatalog(ctx context.Context, incident string) ([]Heard, error) {
	known, floorOf := []Heard{}, c.floorsOf(incident)
	for page, err := range c.List(ctx, Query{WithDeleted: true, BelowFloors: true}) {
		if err != nil {
			return nil, err
		}
		for _, it := range page.Items {
			floor := floorOf(it.Owner, it.Name)
			if floor == 0 {
				continue
			}
			if err := c.noteStatus(ItemID{incident, it.Owner, it.Name}); err != nil {
				return nil, err
			}
			for _, number := range []uint64{floor, it.Version, cmp.Or(it.SameAs, &SameAs{}).Version, hashOfName(it.Owner, it.Name)} {
				known = append(known, Heard{Owner: it.Owner, Name: it.Name, Version: number})
			}
		}
	}
	return known, nil
}

// lacksSeenStatus raises the floors of the follow-ups that give a record's status. It reports whether the device lacks one that was seen before.
func (c *Client) lacksSeenStatus(incident string, r Record) (lacks bool, _ error) {
	heard := heardOf(r)
	for _, h := range heard {
		floor, err := c.raiseFloor(ItemID{incident, h.Owner, h.Name}, h.Version)
		if err != nil {
			return false, err
		}
		lacks = lacks || floor > h.Version
	}
	hashes, err := c.statusNotes(ItemID{incident, r.Owner, r.Name})
	return lacks || slices.ContainsFunc(hashes, func(hash uint64) bool {
		return hash != 0 && !slices.ContainsFunc(heard, func(h schema.Heard) bool { return hashOfName(h.Owner, h.Name) == hash })
	}), err
}

// heardOf makes do with a record's thread where the device gives no list of what it has heard. A deleted follow-up then counts as one that it lacks.
func heardOf(r Record) (heard []Heard) {
	if r.Heard != nil {
		return r.Heard
	}
	kind, _, _ := schema.KindUnder(r.Name)
	for _, f := range r.FollowUps() {
		if f.Item != nil && kind.HasStatus(f.Label) {
			heard = append(heard, Heard{Owner: f.Item.Owner, Name: f.Item.Name, Version: f.Item.Version})
		}
	}
	return heard
}
