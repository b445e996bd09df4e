package livemap

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

const listedItems = 40

type itemRow struct {
	Item     int    `json:"item"`
	Name     string `json:"name"`
	Bytes    int    `json:"bytes"`
	Reads    int    `json:"reads"`
	Missed   int    `json:"missed"`
	Holders  int    `json:"holders"`  // that are up and would serve it
	Versions int    `json:"versions"` // on the devices that are up
}

type holderRow struct {
	Device  int32  `json:"device"`
	Version uint64 `json:"version"`
	Role    string `json:"role"`
}

func (m *Map) fullName(item int) string {
	return m.district.Owner(item) + "/" + m.district.Items[item].Name
}

// row needs mu.
func (m *Map) row(item int) itemRow {
	it := m.item(item)
	row := itemRow{Item: item, Name: m.fullName(item), Bytes: m.district.Items[item].Bytes, Reads: it.reads, Missed: it.missed}
	versions := map[uint64]bool{}
	for device, h := range it.holders {
		if m.devices[device].stopped {
			continue
		}
		if versions[h.version] = true; !h.retired {
			row.Holders++
		}
	}
	row.Versions = len(versions)
	return row
}

// listItems answers with the most read of the items whose name contains q.
func (m *Map) listItems(w http.ResponseWriter, r *http.Request) {
	reads := make([]int, len(m.district.Items))
	m.mu.Lock()
	for i := range m.items {
		reads[i] = m.items[i].reads
	}
	m.mu.Unlock()
	var found []int
	q := strings.ToLower(r.FormValue("q"))
	for i := range reads {
		if q == "" || strings.Contains(strings.ToLower(m.fullName(i)), q) {
			found = append(found, i)
		}
	}
	slices.SortFunc(found, func(a, b int) int { return cmp.Or(reads[b]-reads[a], a-b) })
	rows := []itemRow{}
	m.mu.Lock()
	for _, i := range found[:min(len(found), listedItems)] {
		rows = append(rows, m.row(i))
	}
	m.mu.Unlock()
	writeJSON(w, map[string]any{"found": len(found), "items": rows})
}

// showItem answers with who holds which version, newest first.
func (m *Map) showItem(w http.ResponseWriter, r *http.Request) {
	i, ok := number(w, r, len(m.district.Items))
	if !ok {
		return
	}
	m.mu.Lock()
	row, held, devices := m.row(i), maps.Clone(m.item(i).holders), slices.Clone(m.devices)
	m.mu.Unlock()
	it := m.district.Items[i]
	holders := []holderRow{}
	for device, h := range held {
		holders = append(holders, holderRow{device, h.version, h.role(int(device) == it.Owner, devices[device].stopped)})
	}
	slices.SortFunc(holders, func(a, b holderRow) int {
		return cmp.Or(cmp.Compare(b.Version, a.Version), cmp.Compare(a.Device, b.Device))
	})
	answer := map[string]any{"item": row, "holders": holders}
	if it.Placed {
		answer["place"] = map[string]float64{"x": it.At.X, "y": it.At.Y}
	}
	writeJSON(w, answer)
}

func (h holding) role(owner, stopped bool) string {
	switch {
	case stopped:
		return "stopped"
	case h.retired:
		return "retired"
	case owner:
		return "owner"
	case h.pinned:
		return "backup"
	}
	return "copy"
}

// number reads the path's number, or answers 404 if it is not below limit.
func number(w http.ResponseWriter, r *http.Request, limit int) (int, bool) {
	n, err := strconv.Atoi(r.PathValue("number"))
	if err != nil || n < 0 || n >= limit {
		http.NotFound(w, r)
		return 0, false
	}
	return n, true
}
