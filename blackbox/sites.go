package blackbox

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

// Sites is a plan for two sites that a base links. It has outages, large bodies, a conflict, low batteries and a lost crew.
func Sites(binary, folder string, seed uint64) Config {
	return Config{Binary: binary, Folder: folder, Seed: seed, Load: 150 * time.Second, BudgetBytes: 10_000_000, sites: true}
}

// Each site has ten devices, of which the first dials the base.
const (
	westVan, eastVan, base = 0, 10, 20
	siteGapM               = 20_000
	largeWait              = 30 * second
	bundledItems           = 270 // enough for an owner's disk to pack them into bundles
	deletedItems           = 20  // of those
)

var (
	lostCrew   = []int{5, 6, 7, 8, 9}
	fadingCrew = []int{15, 16, 17, 18, 19}
)

// layOutSites writes all of the scenario but its movement and faults.
func (p *plan) layOutSites(c Config, folder string) error {
	for device := range base + 1 {
		var track []Waypoint
		for s := range p.CalmAt/second + 1 {
			track = append(track, Waypoint{float64(s), float64(device/10*siteGapM + device%10/5*60), float64(device % 5 * 5)})
		}
		p.Tracks = append(p.Tracks, track)
	}
	items, links := "item,owner,name,bytes,x,y,exists\n", "a,b,bits_per_s,round_trip_ms\n"
	for n := range 2 * bundledItems {
		item := Item{Owner: []int{13, 16}[n%2], Name: fmt.Sprint("seeded/", n), Bytes: int(p.between(50, 900)), Exists: true}
		p.Items = append(p.Items, item)
		items += fmt.Sprintf("%d,%d,%s,%d,,,true\n", n, item.Owner, item.Name, item.Bytes)
	}
	p.Links = [][2]int{{westVan, base}, {eastVan, base}}
	for _, link := range p.Links {
		links += fmt.Sprintf("%d,%d,1000000,600\n", link[0], link[1])
	}
	err := os.MkdirAll(folder, 0o755)
	for name, text := range map[string]string{
		"scenario.json": fmt.Sprintf(`{"seconds": %d, "seed": %d, "mobility": %q, "copy_budget_bytes": %d, "radio": {"range_m": %d}}`,
			p.AuditAt/second, c.Seed, movementFile, c.BudgetBytes, radioRangeM),
		"items.csv":   items,
		"ops.csv":     "ms,op,client,device,item,changed\n",
		"links.csv":   links,
		"devices.csv": fmt.Sprintf("device,copy_budget_bytes,radio\n%d,%d,false\n", base, c.BudgetBytes),
	} {
		err = cmp.Or(err, os.WriteFile(filepath.Join(folder, name), []byte(text), 0o644))
	}
	return err
}

func (p *plan) addSites() {
	for i, van := range []int{westVan, eastVan} {
		at := Millis(40+70*i)*second + p.between(0, 5*second)
		p.fault(at, van, "unlink")
		p.fault(at+p.between(8*second, 30*second), van, "relink")
	}
	p.kill(base, p.between(20*second, 30*second))
	p.mute(3, p.between(20*second, 100*second))
	p.rollback(4, p.between(20*second, 100*second))
	p.pause(14, p.between(20*second, 100*second))
	p.conflict(11, 12, 25*second)

	p.large(1, 14*second, 50*second, 90*second, 130*second)
	p.kill(1, 90*second+p.between(0, 3*second))
	p.write(100*second, p.large(2, 18*second, 35*second), 0).request.Method = http.MethodDelete
	p.large(13, 14*second, 40*second, 120*second)
	p.wipe(13, p.between(70*second, 80*second))
	p.large(16, 20*second, 50*second)
	for _, item := range p.random.Perm(2 * bundledItems)[:deletedItems] {
		p.Sought = append(p.Sought, item)
		p.write(p.between(30*second, p.stop), item, 0).request.Method = http.MethodDelete
	}

	for _, device := range fadingCrew {
		p.Faults = append(p.Faults, Fault{60 * second, "low-battery", device, 75})
	}
	p.loseCrew(135*second, fadingCrew)
	p.meet(lostCrew, 50*second, 115*second)
	p.loseCrew(125*second, lostCrew)
}

// large writes a large item at the given times: whole at first, and then edited or whole. Both sites read it, mostly in parts.
func (p *plan) large(owner int, times ...Millis) (item int) {
	size := int(p.between(400_000, 700_000))
	item = p.newItem(owner, "large/", size)
	p.Sought = append(p.Sought, item)
	for i, at := range times {
		changed := size
		if i > 1 && p.chance(0.5) {
			changed = 50_000
		}
		p.write(at, item, changed).request.Wait = largeWait
	}
	for at := times[0]; at < p.AuditAt-defaultWait; at += p.between(second, 3*second) {
		x := p.read(at, -1-p.random.IntN(roamers), p.random.IntN(len(p.Tracks)), item)
		if x.Method == http.MethodGet && p.chance(0.9) {
			x.From = p.random.IntN(size)
			x.To = min(x.From+pick(p.random, 1, 1000, 150_000), size)
		}
	}
	return item
}

// conflict has an owner lose an edit, and then make an undated one over the same version, with only a mate that missed the first.
// Nothing proves which is the later. When both sites have had time to tell of that, a new write settles it.
func (p *plan) conflict(owner, mate int, at Millis) {
	const unaware = -100 // a client that never sees the lost edit
	item, lost := p.newItem(owner, "conflict/", 600), at+10*second
	p.script(at-8*second, item, datedByHeader).request.Client = unaware
	p.fault(at, mate, "mute")
	p.script(at+5*second, item, datedByHeader)
	p.fault(lost, owner, "kill", "wipe")
	p.walkAway([]int{owner, mate}, lost+second, lost+22*second)
	p.fault(lost+4*second, owner, "start")
	p.fault(lost+4*second, mate, "unmute")
	edit := p.script(lost+14*second, item, undated)
	edit.request.Client, edit.guarded = unaware, true
	p.script(lost+85*second, item, datedByHeader)
	for when := lost; when < p.AuditAt-defaultWait; when += second {
		p.read(when, -1, pick(p.random, owner, p.random.IntN(len(p.Tracks))), item)
	}
}

func (p *plan) walkAway(devices []int, from, to Millis) {
	for _, device := range devices {
		for s := from / second; s <= to/second; s++ {
			p.Tracks[device][s].Y += awayM
		}
	}
}

// meet has a crew work by itself, but for one visit to its site.
func (p *plan) meet(crew []int, from, to Millis) {
	p.Meetings = append(p.Meetings, Meeting{crew, from, to})
	p.walkAway(crew, 0, from-second)
	p.walkAway(crew, to+second, p.stop)
	for _, device := range crew {
		p.write(from-p.between(6*second, 15*second), p.newItem(device, "field/", 20_000), 20_000)
	}
}

// loseCrew replaces all of a crew's devices at once.
func (p *plan) loseCrew(at Millis, crew []int) {
	for _, device := range crew {
		p.fault(at, device, "kill", "wipe")
		p.fault(at+p.between(5*second, 20*second), device, "start")
	}
}
