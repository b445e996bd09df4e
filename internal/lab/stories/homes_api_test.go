package stories

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
)

// The base has the whole catalog, as every device has without home sites. So a minute after any history, each answer of the API
// at a site is the same as there, or says that it may not be. While the links work, it soon stops saying so.
func TestEveryAnswerAtASiteIsTheBasesOrIsFlagged(t *testing.T) { // bugs 3040, 3042, 3044, 3046, 3047, 3049
	t.Parallel()
	for number := range uint64(6) {
		for _, homes := range []bool{true, false} {
			t.Run(fmt.Sprintf("history %d, home sites %t", number, homes), func(t *testing.T) {
				t.Parallel()
				h := beginHistory(t, homes, rand.New(rand.NewPCG(uint64(seed), number)))
				for range 5 {
					h.playRound()
				}
			})
		}
	}
}

// picturing plays what crews do to the picture, and to notes beside it.
type picturing struct {
	story
	homes  bool
	random *rand.Rand
	words  map[int]cot.Word // by item
	exists map[int]bool
}

var twoPlaces = []item.Place{item.PlaceAt(53.5, 9.9), item.PlaceAt(53.6, 9.9)}

func beginHistory(t *testing.T, homes bool, random *rand.Rand) picturing {
	sc := namedSites(simtest.Together)
	if !homes {
		sc.SetSite("", 0, sc.Devices())
	}
	for _, writer := range []int{owner, backup, eastMate} {
		names := []string{"records/victim/1", "tak/route", "tak/post", "notes/a", "notes/b"}
		for _, status := range []string{"found", "evacuated"} {
			names = append(names, "records/victim/1/@"+sc.NameOf(owner)+"/"+status)
		}
		for _, name := range names {
			sc.Items = append(sc.Items, scenario.Item{Owner: writer, Name: name, Bytes: 100})
		}
	}
	return picturing{beginFed(t, sc), homes, random, map[int]cot.Word{}, map[int]bool{}}
}

func (h picturing) playRound() {
	fault := h.random.IntN(5)
	switch fault {
	case 0:
		h.Play(theBase, scenario.Kill)
	case 1, 2:
		h.Play(eastVan, scenario.Unlink)
	case 3:
		h.displace()
	}
	for range 25 {
		if number := h.random.IntN(len(h.Items)); h.exists[number] && h.random.IntN(3) == 0 {
			h.remove(number)
		} else {
			h.write(number)
		}
		h.RunFor(3 * time.Second)
	}
	switch fault {
	case 0:
		h.Play(theBase, scenario.Start)
	case 1:
		if h.RunFor(time.Minute); h.homes { // without them, an island does not say that it is one
			h.compare(false)
		}
		fallthrough
	case 2:
		h.Play(eastVan, scenario.Relink)
	}
	h.awaitLinks()
	h.RunFor(time.Minute)
	h.compare(true)
}

func (h picturing) write(number int) {
	it := h.Items[number]
	call := h.Edit(it.Owner, number)
	w := &call.WriteRequest
	w.Place = twoPlaces[h.random.IntN(2)]
	switch uid, isEvent := strings.CutPrefix(it.Name, cot.Prefix); {
	case isEvent:
		h.say(call, uid)
	case strings.HasPrefix(it.Name, schema.RecordPrefix):
		w.Type, w.Body = "application/json", fmt.Appendf(nil, `{"people": %d, "note": "%v"}`, 1+h.random.IntN(9), h.Now())
	case h.random.IntN(3) == 0:
		w.Type = item.MarkUrgent(w.Type)
	}
	call.Digest, h.exists[number] = record.DigestOf(w.Body), true
	h.Expect(call, record.Saved)
}

// say has a phone place a marker, raise an emergency or delete either, having seen all that the others have said.
func (h picturing) say(call *sim.Call, uid string) {
	w, kind := &call.WriteRequest, []string{"a-h-G", "b-a-o-tbl", "t-x-d-d"}[h.random.IntN(3)]
	at, detail := time.Unix(1_800_000_000, 0).Add(h.Now()).UTC().Format(time.RFC3339), ""
	if kind == "t-x-d-d" {
		uid, detail, w.Place = uid+"-gone", fmt.Sprintf(`<link uid=%q type="a-h-G" relation="none"/><__forcedelete/>`, uid), item.Place{}
	}
	lat, lon := w.Place.Degrees()
	w.Body = fmt.Appendf(nil, `<event version="2.0" uid=%q type=%q how="h-g-i-g-o" time=%[3]q start=%[3]q stale="2099-01-01T00:00:00Z">`+
		`<point lat="%f" lon="%f" hae="0" ce="9" le="9"/><detail>%s</detail></event>`, uid, kind, at, lat, lon, detail)
	event, err := cot.Parse(w.Body)
	if err != nil {
		h.T.Fatal(err)
	}
	var earlier []cot.Word
	for number, it := range h.Items {
		if word, said := h.words[number]; said && it.Name == w.Name {
			earlier = append(earlier, word)
		}
	}
	word := cot.WordOf(event, h.Owner(int(call.Item)), "").Replacing(earlier, func(cot.Word) bool { return true })
	if h.words[int(call.Item)], w.Type = word, word.Type(); word.Kind == cot.Emergency {
		w.Type = item.MarkUrgent(w.Type)
	}
}

func (h picturing) remove(number int) {
	call := h.Delete(h.Items[number].Owner, h.Items[number].Owner, number)
	if word, isEvent := h.words[number]; isEvent {
		call.WriteRequest.Type = word.Type()
	}
	h.Expect(call, record.Saved)
	h.exists[number] = false
}

// displace has an owner lose its disk, and write over a version that nobody beside it has heard of.
func (h picturing) displace() {
	number := []int{0, 3, 4}[h.random.IntN(3)] // its record, or a note
	h.walk(hill, colleague)
	h.write(number)
	h.RunFor(5 * time.Second)
	h.Play(owner, scenario.Kill, scenario.Wipe)
	h.walk(hill, owner)
	h.Play(owner, scenario.Start)
	h.RunFor(10 * time.Second)
	h.write(number)
	h.walk(camp, owner, colleague)
	h.RunFor(30 * time.Second)
}

// compare makes only a few of the requests, since each one brings news that would hide what the next lacks.
func (h picturing) compare(linked bool) {
	const area = "near=53.5,9.9&within=500"
	far := "owner=" + url.QueryEscape(h.NameOf(owner))
	paths := []string{
		"items", "items?deleted=ok", "items?urgent=true", "items?prefix=notes/", "items?prefix=tak/", "items?search=a", "items?" + area, "items?" + far,
		"items?name=notes/a&" + far, "items?name=records/victim/1&" + far, "board", "board?" + area, "board?" + far,
		"features", "features?" + area, "features?" + far, "layers?" + area, "ready?prefix=notes/", "ready?" + area,
	}
	if linked {
		h.compareRead(h.random.IntN(len(h.Items)))
	}
	for _, at := range h.random.Perm(len(paths))[:4] {
		for try := 0; ; try++ {
			want, unsure := h.answer(theBase, paths[at])
			got, flagged := h.answer(eastReader, paths[at])
			if flagged = flagged || unsure && linked; !flagged && !slices.Equal(got, want) {
				h.T.Fatalf("at %v, %s is not flagged, and gives\n%s\nwhere the base gives\n%s", h.Now(), paths[at], strings.Join(got, "\n"), strings.Join(want, "\n"))
			} else if !flagged || !linked {
				break
			} else if try == 6 {
				h.T.Fatalf("at %v, %s stays flagged over working links:\n%s", h.Now(), paths[at], strings.Join(got, "\n"))
			}
			h.RunFor(5 * time.Second)
		}
	}
}

func (h picturing) compareRead(number int) {
	want := h.Node(theBase).Entry(h.Clock(theBase), h.Owner(number), h.Items[number].Name)
	got := h.Await(h.ReadPatiently(eastReader, number)).ReadResult
	if got.Sealed != nil && (got.Sealed.Version != want.Version || got.Conflict != want.Conflict || got.Displaced != want.Displaced) {
		h.T.Fatalf("at %v, a read gives %+v, where the base lists %+v", h.Now(), got, want)
	}
}

// answer returns a line for each thing that a request shows, without what differs between any two devices.
func (h picturing) answer(device int, path string) (lines []string, flagged bool) {
	add := func(parts ...any) { lines = append(lines, strings.TrimSpace(fmt.Sprintln(parts...))) }
	switch kind, _, _ := strings.Cut(path, "?"); kind {
	case "board":
		var b schema.Board
		flagged = h.get(device, "/v1/"+path, &b) || b.Behind
		for _, r := range b.Records {
			add(r.Owner, r.Name, r.Item.Version, r.Item.DisplacedVersion, r.Place, r.Present.Status, r.Open, len(r.Disputes))
		}
	case "features":
		var collection struct {
			Features []struct{ Properties map[string]any }
			Behind   bool `json:"cairn_behind"`
		}
		flagged = h.get(device, "/v1/"+path, &collection) || collection.Behind
		for _, f := range collection.Features {
			add(f.Properties["cairn_item"], f.Properties["cairn_version"], f.Properties["cairn_status"], f.Properties["cairn_conflict"])
		}
	case "ready":
		var r schema.Readiness
		h.get(device, "/v1/"+path, &r)
		add(r.Items, r.Bytes)
		flagged = r.Behind
	default:
		var l schema.Listing
		h.get(device, "/v1/"+path, &l)
		for _, it := range l.Items {
			add(it.Owner, it.Name, it.Version, it.Deleted, it.Ended, it.Conflict, it.DisplacedVersion, len(it.FollowUps.All()))
		}
		flagged = l.Behind
	}
	slices.Sort(lines)
	return lines, flagged
}
