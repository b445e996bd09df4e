package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"example.com/cairn/internal/device/api/schema"
)

// maxReadTries bounds how often a read is sent again because its floor rose while it was under way.
const maxReadTries = 3

// ReadOptions adjust Get.
type ReadOptions struct {
	Wait    time.Duration // for the radio; if 0, 5 s, and for as long as a large body keeps coming
	OlderOK bool          // accepts the device's last version although it knows of a newer one
	Preview bool          // takes a body of over 262,144 bytes only as its preview, or as no Body if it has none
	Min     uint64        // a floor for this read, beside the client's own; a listed version also tells apart names that look the same
	Have    uint64        // a version whose body the caller has: if it is still the one, the answer is Unchanged
}

// Version is one whole version of an item.
type Version struct {
	Owner, Name    string // as stored, which may be in another Unicode form than was asked for
	Version        uint64
	Body           []byte
	Type           string
	Place          *Place
	Extent         *Extent
	SameAs         *SameAs // the version that this one only repeats, which is the one for a follow-up to name
	Displaced      uint64  // a saved version that the owner wrote over unseen, so this may not be the whole story
	Conflict       bool    // nothing shows whether this version or Displaced was written later; the owner's next write settles it
	FollowUps      int     // how many the item has; Entry lists them
	Urgent         bool
	Age            time.Duration // since its writer handed it over
	AgeAtLeast     bool          // Age is only a lower bound, since no clock could tell how long a device was off
	AgeGuessed     bool          // Age is wrong if a wall clock changed while its device was off, or slow links may have put it out
	Checked        time.Duration // since the device was known to be level with the owner
	CheckedAtLeast bool          // so is Checked: it is that age, or the owner has restarted since it wrote the version
	SupersededBy   uint64        // the newer version, after OlderOK
	Revoked        bool          // it is signed by a device that has been reported lost since
	Unchanged      bool          // it is ReadOptions.Have, and comes without Body and Type
}

// Get reads an item. It never returns a version below one that the client's Floors have seen.
// For a deletion it returns that version together with ErrDeleted.
func (c *Client) Get(ctx context.Context, owner, name string, options ReadOptions) (Version, error) {
	device, err := c.device(ctx)
	if err != nil {
		return Version{}, err
	}
	id := ItemID{device.incident, owner, name}
	askedMe := owner == Me
	if askedMe {
		id.Owner = device.name
	}
	asked, isExact := id, c.isAt(ctx, id, options.Min)
	deadline := time.Now().Add(effectiveWait(options.Wait))
	for tries := 0; tries < maxReadTries; tries++ {
		floor, err := c.raiseFloors(asked, id, 0, isExact)
		if err != nil {
			return Version{}, err
		}
		wait := max(time.Until(deadline).Round(time.Millisecond), 0)
		a, err := c.exchange(ctx, options.request(owner, name, floor, wait), wait)
		if err != nil {
			return Version{}, err
		}
		// Another device may have taken over the URL, so the answer says whose floor counts.
		incident := a.header.Get(schema.HeaderIncident)
		if incident != id.Incident {
			id.Incident, asked.Incident = incident, incident
			c.known.Store(nil)
			continue
		}
		if a.isMoving() && options.Wait == 0 {
			tries, deadline = tries-1, time.Now().Add(schema.DefaultWait)
			continue
		}
		failure := a.failure()
		if failure != nil && !errors.Is(failure, ErrDeleted) {
			return Version{}, failure
		}
		// The stored item's floor counts too, and a second try sends it.
		if storedOwner, storedName, other := a.storedAs(); other {
			owner, name, id.Name = storedOwner, storedName, storedName
		}
		got, err := a.version(name)
		if err != nil {
			return Version{}, err
		}
		if id.Owner = got.Owner; askedMe {
			asked.Owner = got.Owner
		}
		if floor, err = c.raiseFloors(asked, id, got.Version, isExact); err != nil {
			return Version{}, err
		}
		if got.Version >= max(floor, options.Min, options.Have) {
			return got, failure
		}
	}
	return Version{}, &Error{Kind: ErrUnreachable, Reason: "only-older", Detail: "Every answer was older than a version already seen."}
}

// StoredName returns the name of the owner's item that looks like name, or name if there is none.
// Put takes a name as it is, so pass one that a person has typed through this first.
func (c *Client) StoredName(ctx context.Context, owner, name string) (string, error) {
	if schema.HasOneSpelling(name) {
		return name, nil
	}
	a, err := c.exchange(ctx, request{method: http.MethodHead, path: schema.ItemPath(owner, name), query: url.Values{"wait": {"0"}}}, 0)
	if _, stored, other := a.storedAs(); other {
		return stored, nil
	}
	return name, err
}

func (a answer) storedAs() (owner, name string, other bool) {
	return schema.ParseItemPath(a.header.Get(schema.HeaderStoredAs))
}

// raiseFloors also notes what a name has found in another spelling, so that the same read never goes back.
// That note is no floor of an item that is spelt just so, which listings and boards must still show.
func (c *Client) raiseFloors(asked, stored ItemID, version uint64, isExact bool) (uint64, error) {
	floor, err := c.raiseFloor(stored, version)
	if err != nil || asked == stored && (isExact || schema.HasOneSpelling(asked.Owner+asked.Name)) {
		return floor, err
	}
	if asked == stored {
		version = 0
	}
	own, err := c.raiseFloor(asked, 0)
	if err != nil {
		return 0, err
	}
	asked.Name += "\nfound"
	found, err := c.raiseFloor(asked, version)
	return max(floor, own, found), err
}

// isAt reports whether the item that is spelt just so is at a version. A caller that gives that number means no other.
func (c *Client) isAt(ctx context.Context, id ItemID, version uint64) bool {
	if version == 0 || schema.HasOneSpelling(id.Owner+id.Name) {
		return false
	}
	listed, err := c.Entry(ctx, id.Owner, id.Name)
	return err == nil && listed.Owner == id.Owner && listed.Name == id.Name && listed.Version == version
}

func (c *Client) raiseFloor(id ItemID, version uint64) (floor uint64, err error) {
	if version != 0 {
		err = c.noteStatus(id)
	}
	if err == nil {
		floor, err = c.config.Floors.Raise(id, version)
	}
	if err != nil {
		return 0, fmt.Errorf("keeping the floor of %s/%s: %w", id.Owner, id.Name, err)
	}
	return floor, nil
}

func (o ReadOptions) request(owner, name string, floor uint64, wait time.Duration) request {
	r := request{method: http.MethodGet, path: schema.ItemPath(owner, name), header: http.Header{}}
	r.query = url.Values{"min": {strconv.FormatUint(max(floor, o.Min), 10)}, "wait": {wait.String()}}
	if o.OlderOK {
		r.query.Set("older", "ok")
	}
	if o.Preview {
		r.query.Set("preview", "ok")
	}
	if o.Have != 0 {
		r.header.Set("If-None-Match", entityTag(o.Have))
	}
	return r
}

func entityTag(version uint64) string { return fmt.Sprintf(`"%d"`, version) }

func (a answer) version(name string) (v Version, err error) {
	number := func(header string) uint64 {
		n, bad := strconv.ParseUint(a.header.Get(header), 10, 64)
		if bad != nil {
			err = fmt.Errorf("the device's answer has no valid %s", header)
		}
		return n
	}
	v = Version{
		Owner: a.header.Get(schema.HeaderOwner), Name: name, Version: number(schema.HeaderVersion),
		Age:            time.Duration(number(schema.HeaderAge)) * time.Millisecond,
		Checked:        time.Duration(number(schema.HeaderChecked)) * time.Millisecond,
		AgeAtLeast:     a.header.Get(schema.HeaderAgeAtLeast) != "",
		AgeGuessed:     a.header.Get(schema.HeaderAgeGuessed) != "",
		CheckedAtLeast: a.header.Get(schema.HeaderCheckedAtLeast) != "",
		Conflict:       a.header.Get(schema.HeaderConflict) != "",
		Urgent:         a.header.Get(schema.HeaderUrgent) != "",
		Revoked:        a.header.Get(schema.HeaderRevoked) != "",
		Unchanged:      a.status == http.StatusNotModified,
	}
	if a.status == http.StatusOK {
		v.Body, v.Type = a.body, a.header.Get("Content-Type")
	}
	if a.header.Get(schema.HeaderDisplaced) != "" {
		v.Displaced = number(schema.HeaderDisplaced)
	}
	if a.header.Get(schema.HeaderFollowUps) != "" {
		v.FollowUps = int(number(schema.HeaderFollowUps))
	}
	if a.header.Get(schema.HeaderSupersededBy) != "" {
		v.SupersededBy = number(schema.HeaderSupersededBy)
	}
	if same, bad := schema.ParseSameAs(a.header.Get(schema.HeaderSameAs)); bad == nil {
		v.SameAs = &same
	}
	if place, bad := schema.ParsePlace(a.header.Get(schema.HeaderPlace)); bad == nil {
		v.Place = &place
	}
	if extent, bad := schema.ParseExtent(a.header.Get(schema.HeaderExtent)); bad == nil {
		v.Extent = &extent
	}
	return v, err
}
