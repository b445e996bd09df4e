package api

import (
	"cmp"
	"net/http"
	"time"

	"example.com/cairn/internal/apps/board"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/geo/usng"
	"example.com/cairn/internal/model/item"
)

func (s *Server) board(w http.ResponseWriter, r request) error {
	asCSV, err := r.option("format", "csv")
	if err != nil {
		return err
	}
	// The outbox comes first: a write that has left it by now is in the catalog.
	t := s.threads()
	g, err := s.gather(r)
	if err != nil {
		return err
	}
	others := g.listRecords(t)
	g.fetch(func(l core.Listed) bool { return l.Bytes <= board.MaxBytes })
	var records []schema.Record
	for _, l := range g.Items {
		if record, ok := g.savedRecord(t, l); ok && len(t.waitingFor(l.Owner, l.Name)) == 0 {
			records = append(records, record)
		}
	}
	for _, writes := range t.waiting {
		if record, ok := g.queuedRecord(t, writes[len(writes)-1]); ok {
			records = append(records, record)
		}
	}
	records, ended := g.withEnded(t, append(g.withoutTakenOver(records), g.deletedRecords(t, others)...))
	sums := schema.BoardOf(records)
	sums.Behind, sums.OtherSites = coverageJSON(g.Coverage)
	if sums.Unplaced, sums.Ended = g.Unplaced, ended; !asCSV {
		return writeJSON(w, http.StatusOK, sums)
	}
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	_ = board.WriteCSV(w, sums) // fails only if the client has gone
	return nil
}

// listRecords lists the selection's records, and returns the other items among which their follow-ups are.
// Those have other owners, and a record's name may be spelled in other ways than the prefix.
func (g *gathering) listRecords(t threads) (others []core.Listed) {
	query, unplaced := core.Query{Contains: schema.RecordHint, PictureOnly: true}, 0
	if g.request.query.Has("name") {
		query.Prefix = g.selected.Prefix
	}
	g.awaitSites(g.request.Context(), query, time.Until(g.deadline))
	g.Page = g.listPages(query, func(l core.Listed) bool {
		_, _, isRecord := board.KindOf(l.Name)
		if !isRecord {
			others = append(others, l)
		} else if g.isUnplaced(l.Owner, l.Name, l.Place) && len(t.waitingFor(l.Owner, l.Name)) == 0 {
			unplaced++
		}
		return isRecord && g.isNamed(l) && g.selects(l.Owner, l.Name, l.Place)
	})
	g.Unplaced = unplaced
	return others
}

// savedRecord reads a record without counting that as demand, since a board is read whole, again and again.
func (g *gathering) savedRecord(t threads, l core.Listed) (_ schema.Record, isRecord bool) {
	kind, _, isRecord := board.KindOf(l.Name)
	if !isRecord {
		return schema.Record{}, false
	}
	var record schema.Record
	if l.Bytes > board.MaxBytes {
		record.Problem = brokenRecord(board.ErrTooLarge)
	} else if result := g.read(l, false); result.Sealed == nil {
		record.Problem = &schema.Problem{Reason: result.Reason, Detail: result.Detail}
	} else if l = g.device.Entry(l.Owner, l.Name); l.Deleted { // news may have come during the wait
		return record, false
	} else if l.Version != result.Sealed.Version {
		record.Problem = new(onlyOlder)
	} else {
		record = parsedRecord(kind, result.body)
	}
	it := t.itemJSON(l)
	record.Item, record.Owner, record.Name, record.Place = &it, it.Owner, it.Name, it.Place
	record.After = uint64(listedEntry(l).OthersUpTo())
	if g.isBelowFloor(it.Owner, it.Name, it.Version) { // it may be another record by now, somewhere else
		record.Place, it.FollowUps = nil, nil
	}
	g.judge(&record, schema.Claim{AgeMs: it.AgeMs, AgeAtLeast: it.AgeAtLeast, AgeGuessed: it.AgeGuessed, Revoked: it.Revoked}, it.FollowUps.All())
	return record, true
}

// queuedRecord gives a record that is still in the outbox, so that whoever is alone sees their own.
func (g *gathering) queuedRecord(t threads, entry outbox.Entry) (_ schema.Record, isRecord bool) {
	kind, _, isRecord := board.KindOf(entry.Write.Name)
	if !isRecord || entry.Write.Delete {
		return schema.Record{}, false
	}
	if self := g.device.Identity().Device; !g.selects(self, entry.Write.Name, entry.Write.Place) {
		if g.isUnplaced(self, entry.Write.Name, entry.Write.Place) {
			g.Unplaced++
		}
		return schema.Record{}, false
	}
	record, q := parsedRecord(kind, entry.Write.Body), t.queuedJSON(entry)
	record.Queued, record.Owner, record.Name, record.Place = &q, q.Owner, q.Name, q.Place
	record.After = uint64(min(t.standing(q.Owner, q.Name).OthersUpTo(), g.device.Entry(q.Owner, q.Name).Version))
	g.judge(&record, schema.Claim{AgeMs: q.AgeMs, AgeAtLeast: q.AgeAtLeast, AgeGuessed: q.AgeGuessed, Waiting: true}, q.FollowUps.All())
	return record, true
}

// selects does for a write in the outbox what the catalog does for its items.
func (g *gathering) selects(owner, name string, place item.Place) bool {
	s := g.selected
	return item.Look(cmp.Or(s.Owner, owner)) == item.Look(owner) && board.HasPrefix(item.Look(name), item.Look(s.Prefix)) && (!g.request.query.Has("name") || item.Look(name) == item.Look(s.Prefix)) &&
		(!s.Near.Known || place.Known && s.Distance(place) <= s.WithinM)
}

// isUnplaced reports whether an area leaves a record out only for having no place.
func (g *gathering) isUnplaced(owner, name string, place item.Place) bool {
	return g.selected.Near.Known && !place.Known && g.selects(owner, name, g.selected.Near)
}

func parsedRecord(kind schema.Kind, body []byte) schema.Record {
	fields, err := board.Parse(kind, body)
	if err != nil {
		return schema.Record{Problem: brokenRecord(err)}
	}
	return schema.Record{Fields: fields}
}

func brokenRecord(why error) *schema.Problem {
	return &schema.Problem{Reason: schema.ReasonBroken, Detail: "This record is broken: " + why.Error() + "."}
}

func (g *gathering) judge(record *schema.Record, first schema.Claim, thread []schema.FollowUp) {
	kind, id, _ := board.KindOf(record.Name)
	record.Kind, record.ID, first.By, first.Status = kind.Name, id, record.Owner, schema.StatusUnknown
	if record.Fields != nil {
		first.Status = record.Fields.Status
	}
	if record.Place != nil {
		record.USNG = usng.Format(*record.Place)
	}
	board.Judge(record, kind, first, thread)
	if record.Heard = g.heardOf(kind, *record, thread); g.lacksSeenStatus(kind, *record) {
		record.Outdate()
	}
	if g.device.Entry(record.Owner, record.Name).Displaced != 0 {
		record.Displace()
	}
}
