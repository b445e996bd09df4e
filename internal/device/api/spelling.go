package api

import (
	"crypto/sha256"
	"encoding/hex"
	"io"
	"net/http"
	"slices"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// mostSpellings is more than keyboards make of one name.
const mostSpellings = 16

// storedName returns the spelling of the item that a request means, and tells the client if it is another.
func (s *Server) storedName(w http.ResponseWriter, owner, name string) (string, string) {
	if schema.HasOneSpelling(owner + name) {
		return owner, name
	}
	storedOwner, storedName := s.device.StoredName(owner, name)
	if storedOwner == s.device.Identity().Device && s.device.Highest(storedName) == 0 {
		storedName, _ = s.outbox.Spelling(storedName) // the item may so far exist only there
	}
	if storedOwner != owner || storedName != name {
		return s.tellSpelling(w, storedOwner, storedName)
	}
	return storedOwner, storedName
}

// nameAtFloor is storedName for a read. A floor that only another spelling meets comes
// from an earlier read, in which this name found that item, so it goes on finding it.
func (s *Server) nameAtFloor(w http.ResponseWriter, owner, name string, floor item.Version) (string, string) {
	owner, name = s.storedName(w, owner, name)
	if floor == 0 || schema.HasOneSpelling(owner+name) {
		return owner, name
	}
	var latest core.Listed
	for _, l := range s.spellings(owner, name).Items {
		if l.Owner == owner && l.Name == name && l.Version >= floor {
			return owner, name
		}
		if l.Version > latest.Version {
			latest = l
		}
	}
	if latest.Version < floor {
		return owner, name
	}
	return s.tellSpelling(w, latest.Owner, latest.Name)
}

func (s *Server) tellSpelling(w http.ResponseWriter, owner, name string) (string, string) {
	w.Header().Set(schema.HeaderStoredAs, schema.ItemPath(owner, name))
	return owner, name
}

// spellingsOf selects an owner's items that look like name. They stand first among those with that prefix.
func spellingsOf(owner, name string) core.Query {
	return core.Query{Owner: owner, Prefix: name, WithDeleted: true, Limit: mostSpellings}
}

// awaitSpellings has another site's look-alikes of an unknown name brought, since the base is otherwise asked only about that very name.
// It has the retired ones brought too, and reports whether the name is known to be no retired item's. Until then it finds no other.
func (s *Server) awaitSpellings(r request, owner, name string, wait time.Duration) (mayBeAnother bool) {
	if schema.HasOneSpelling(owner + name) {
		return true
	} else if l := s.device.Entry(owner, name); l.Version != 0 && l.Owner == owner && l.Name == name {
		return true
	}
	deadline := time.Now().Add(wait)
	mayBeAnother = awaitRecall(r.Context(), wait, func() core.Recall {
		recall := s.device.RecallSpellings(owner, name)
		if recall == core.RecallAsking {
			s.device.AskSites(spellingsOf(owner, name))
		}
		return recall
	})
	s.awaitSites(r.Context(), spellingsOf(owner, name), time.Until(deadline))
	return mayBeAnother
}

// spellings lists them.
func (s *Server) spellings(owner, name string) core.Page {
	page := s.device.List(spellingsOf(owner, name))
	page.Items = slices.DeleteFunc(page.Items, func(l core.Listed) bool { return item.Look(l.Name) != item.Look(name) })
	return page
}

// listOne lists the entry that a read of a name finds, if there is one.
func (s *Server) listOne(w http.ResponseWriter, r request) error {
	owner := s.resolve(r.query.Get("owner"))
	unconfirmed, err := r.option("unconfirmed", "ok")
	if err != nil {
		return err
	}
	if r.query.Del("unconfirmed"); owner == "" || len(r.query) != 2 {
		return badRequest("name= comes with owner= and nothing else.")
	}
	s.awaitSites(r.Context(), spellingsOf(owner, r.query.Get("name")), sitesWait)
	owner, name := s.storedName(w, owner, r.query.Get("name"))
	page := s.device.List(core.Query{Owner: owner, Prefix: name, Exact: true, WithDeleted: true})
	listing := listingOf(page)
	if listing.Items = each(page.Items, s.threads().itemJSON); len(page.Items) == 0 {
		listing.FollowUps = s.threads().toUnknown(owner, name)
	}
	if owner == s.device.Identity().Device {
		listing.TipMs, listing.Tip, listing.KeyPrefix = schema.NoTime, uint64(s.device.Tip(name)), s.device.Identity().KeyPrefix()
		if unconfirmed {
			listing.Unconfirmed = s.describeUnconfirmed(name)
		}
	}
	return writeJSON(w, http.StatusOK, listing)
}

// describeUnconfirmed returns nil if an own item has no such write, or its body cannot be read.
func (s *Server) describeUnconfirmed(name string) *schema.UnconfirmedWrite {
	signed, sum := s.device.Unconfirmed(name), sha256.New()
	if signed == nil {
		return nil
	}
	if _, err := io.Copy(sum, s.bodyOf(signed)); err != nil {
		return nil
	}
	return &schema.UnconfirmedWrite{Version: uint64(signed.Version), SHA256: hex.EncodeToString(sum.Sum(nil)), Delete: signed.Deleted}
}
