package api

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// fetchesAtOnce keeps one request from taking the air, or the room for waiting reads, from all others.
const fetchesAtOnce = 32

// gatherParams are the query parameters of a request that reads a whole selection.
const gatherParams = selectionParams + " name wait min"

// gathering is one request's reads of many items. Each keeps the promises of a single read, and all share one deadline.
type gathering struct {
	*Server
	request  request
	selected core.Selection
	core.Page

	olderOK  bool
	deadline time.Time
	floors   map[item.Key]item.Version // nil if the client has sent none
	fetched  map[item.Key]core.ReadResult

	followUpFloors map[item.Key][]followUpFloor // by their record's recordKey
}

// gather takes a request's parameters. Its caller lists the items.
func (s *Server) gather(r request) (*gathering, error) {
	g := &gathering{Server: s, request: r, fetched: map[item.Key]core.ReadResult{}}
	wait, err := r.wait()
	if g.deadline = time.Now().Add(wait); err != nil {
		return nil, err
	}
	if err := g.parseFloors(); err != nil {
		return nil, err
	}
	if g.selected, err = s.selection(r); err != nil {
		return nil, err
	}
	if r.query.Has("name") {
		if g.selected.Owner == "" || r.query.Has("prefix") {
			return nil, badRequest("name= needs owner=, and takes the place of prefix=.")
		}
		g.selected.Owner, g.selected.Prefix = s.device.StoredName(g.selected.Owner, r.query.Get("name"))
	}
	return g, nil
}

// isNamed is false for the items that only start with the name that a request gives.
func (g *gathering) isNamed(l core.Listed) bool {
	return !g.request.query.Has("name") || l.Name == g.selected.Prefix
}

// parseFloors takes min=0, and min=VERSION,OWNER/NAME for any number of items.
func (g *gathering) parseFloors() error {
	for _, text := range g.request.query["min"] {
		number, full, _ := strings.Cut(text, ",")
		owner, name, named := strings.Cut(full, "/")
		floor, err := parseVersion("min", number)
		if err != nil || !named && text != "0" {
			return badRequest("min must be 0, or one item's floor as VERSION,OWNER/NAME.")
		}
		if g.floors == nil {
			g.floors, g.followUpFloors = map[item.Key]item.Version{}, map[item.Key][]followUpFloor{}
		}
		key := item.KeyOf(g.resolve(owner), name)
		g.floors[key] = max(g.floors[key], floor)
		if recordOwner, record, follows := item.Followed(name); follows && floor > 0 {
			key = recordKey(recordOwner, record)
			g.followUpFloors[key] = append(g.followUpFloors[key], followUpFloor{g.resolve(owner), name, floor})
		}
	}
	return nil
}

// listPages returns all the pages of a query as one.
func (s *Server) listPages(query core.Query, wanted func(core.Listed) bool) core.Page {
	page := s.device.List(query)
	for all := (core.Page{Coverage: page.Coverage, Cursor: page.Cursor}); ; page = s.device.List(query) {
		all.Coverage, all.Unplaced = all.And(page.Coverage), page.Unplaced
		for _, l := range page.Items {
			if query.AfterOwner, query.AfterName = l.Owner, l.Name; wanted(l) {
				all.Items = append(all.Items, l)
			}
		}
		if !page.More {
			return all
		}
	}
}

// fetch asks the radio for those of the wanted items that are not here. Only what it brings stays in memory.
func (g *gathering) fetch(wanted func(core.Listed) bool) {
	lacking := slices.DeleteFunc(slices.Clone(g.Items), func(l core.Listed) bool { return l.Held == l.Version || !wanted(l) })
	// In a fixed order, those that nobody has would use up the wait of the same others every time.
	rand.Shuffle(len(lacking), func(i, j int) { lacking[i], lacking[j] = lacking[j], lacking[i] })
	results := make([]core.ReadResult, len(lacking))
	var reads errgroup.Group
	reads.SetLimit(fetchesAtOnce)
	for _, inGroup := range []bool{true, false} {
		for i, l := range lacking {
			if l.InGroup == inGroup {
				reads.Go(func() error { results[i] = g.find(l, true); return nil })
			}
		}
	}
	_ = reads.Wait() // none fails
	for i, l := range lacking {
		g.fetched[item.KeyOf(l.Owner, l.Name)] = results[i]
	}
}

// read gives one whole version or a reason. Only with waiting does it count as demand.
func (g *gathering) read(l core.Listed, waiting bool) whole { return g.withBody(g.find(l, waiting)) }

func (g *gathering) find(l core.Listed, waiting bool) core.ReadResult {
	key := item.KeyOf(l.Owner, l.Name)
	if result, done := g.fetched[key]; done {
		return result
	}
	read := core.ReadRequest{Owner: l.Owner, Name: l.Name, Min: g.floors[key], HasFloor: g.floors != nil, OlderOK: g.olderOK}
	if waiting && g.waits.take() {
		defer g.waits.free()
		read.Wait = max(time.Until(g.deadline), 0)
	}
	result := g.readOrExplain(g.request.Context(), read)
	if !waiting && result.Reason == core.CatchingUp && time.Now().Before(g.deadline) { // a start holds up some items longer than others
		return g.find(l, true)
	}
	return result
}

func (g *gathering) isBelowFloor(owner, name string, version uint64) bool {
	return item.Version(version) < g.floors[item.KeyOf(owner, name)]
}

var onlyOlder = schema.Problem{Reason: core.OnlyOlder, Detail: "Only an older version is in reach."}

// whole is a read's result with all of its body. Without a version it has a Detail.
type whole struct {
	core.ReadResult
	body []byte
}

func (s *Server) readWhole(ctx context.Context, read core.ReadRequest) whole {
	return s.withBody(s.readOrExplain(ctx, read))
}

func (s *Server) withBody(result core.ReadResult) whole {
	if result.Sealed == nil {
		return whole{ReadResult: result}
	}
	if result.Taken != nil {
		defer result.Taken()
	}
	body := make([]byte, result.Sealed.Size)
	if _, err := io.ReadFull(s.bodyOf(result.Sealed), body); err != nil {
		return whole{ReadResult: core.ReadResult{Reason: core.ChannelBusy, Detail: "A part of it has just left this device."}}
	}
	return whole{result, body}
}

func (s *Server) readOrExplain(ctx context.Context, read core.ReadRequest) core.ReadResult {
	result, err := s.device.Read(ctx, read)
	switch {
	case err != nil:
		result = core.ReadResult{Reason: core.CatchingUp, Detail: "This device is stopping."}
	case result.Sealed != nil:
		return result
	case result.Reason == core.OnlyOlder:
		result.Detail = onlyOlder.Detail
	}
	result.Detail = cmp.Or(result.Detail, unreachableDetails[result.Reason])
	return result
}
