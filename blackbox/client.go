package blackbox

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"
)

// A request outlasts the longest pause, so that none takes effect after its recorded end.
const requestTimeout = 75 * time.Second

// client sends requests to the lab's devices, and records each with its answer.
type client struct {
	http    *http.Client
	urls    []string
	zero    time.Time
	numbers map[[2]string]int // of items, by owner and name

	mu       sync.Mutex
	record   *Record
	incident string
	floors   map[[2]int]int64 // by client and item
	sought   []soughtBody
}

func newClient(r *Record, urls []string, zeroUnixMs int64) *client {
	// Thousands of reads wait at once, too many for a connection each.
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	now := time.Now()
	c := &client{
		http:    &http.Client{Transport: &http.Transport{Protocols: protocols}, Timeout: requestTimeout},
		urls:    urls,
		zero:    now.Add(time.UnixMilli(zeroUnixMs).Sub(now)), // on the monotonic clock
		numbers: map[[2]string]int{},
		record:  r,
		floors:  map[[2]int]int64{},
	}
	for number, item := range r.Items {
		c.numbers[[2]string{r.Devices[item.Owner], item.Name}] = number
	}
	return c
}

func (c *client) now() Millis { return time.Since(c.zero).Milliseconds() }

func (c *client) sleepUntil(at Millis) { time.Sleep(time.Duration(at-c.now()) * time.Millisecond) }

func (c *client) floor(who, item int) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.floors[[2]int{who, item}]
}

func (c *client) itemPath(item int) string {
	return c.record.Devices[c.record.Items[item].Owner] + "/" + url.PathEscape(c.record.Items[item].Name)
}

// read asks for an item with the client's floor, and returns the body if one came.
func (c *client) read(x *Exchange) []byte {
	query, header := fmt.Sprintf("?wait=%dms", x.Wait), http.Header{}
	if !x.NoFloor {
		x.Floor = c.floor(x.Client, x.Item)
		if x.FloorAsETag = x.FloorAsETag && x.Floor > 0; x.FloorAsETag {
			header.Set("If-None-Match", etag(x.Floor))
		} else {
			query += fmt.Sprintf("&min=%d", x.Floor)
		}
	}
	if x.OlderOK {
		query += "&older=ok"
	}
	if x.To > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", x.From, x.To-1))
	}
	answer, body := c.send(x, "/v1/items/"+c.itemPath(x.Item)+query, header, nil)
	if x.Status == http.StatusPartialContent {
		c.fit(x, answer.Get("Content-Range"), body)
	}
	x.expect(x.To == 0 || x.Status != http.StatusOK, "the range was ignored")
	if x.servedVersion() {
		x.Version = headerNumber(x, answer, "Cairn-Version")
		x.Age, x.Checked = headerNumber(x, answer, "Cairn-Age-Ms"), headerNumber(x, answer, "Cairn-Checked-Ms")
		x.AgeAtLeast, x.CheckedAtLeast = headerFlag(x, answer, "Cairn-Age-At-Least"), headerFlag(x, answer, "Cairn-Checked-At-Least")
		x.Joining = headerFlag(x, answer, "Cairn-Joining")
		if answer.Get("Cairn-Superseded-By") != "" {
			x.SupersededBy = headerNumber(x, answer, "Cairn-Superseded-By")
		}
		if answer.Get("Cairn-Displaced") != "" {
			x.Displaced = headerNumber(x, answer, "Cairn-Displaced")
		}
		x.Conflict = headerFlag(x, answer, "Cairn-Conflict")
		x.expect(!x.Conflict || x.Displaced != 0, "a conflict names no displaced version")
		x.expect(answer.Get("ETag") == etag(x.Version), "ETag is not the version")
		x.expect(answer.Get("Cairn-Owner") == c.record.Devices[c.record.Items[x.Item].Owner], "wrong Cairn-Owner")
	}
	if x.Status == http.StatusOK && x.Method == http.MethodGet {
		x.Content = contentOf(body, answer.Get("Content-Type"), answer.Get("Cairn-Place"))
	}
	x.expect(x.Status != http.StatusServiceUnavailable || answer.Get("Retry-After") != "", "no Retry-After")
	return body
}

// base looks up what a write will be made over. It waits only briefly, so that writes still meet a paused device.
func (c *client) base(x *Exchange) int64 {
	var listing struct{ Tip int64 }
	brief := http.Client{Transport: c.http.Transport, Timeout: 200 * time.Millisecond}
	if answer, err := brief.Get(c.urls[x.Device] + "/v1/items?owner=me&name=" + url.QueryEscape(c.record.Items[x.Item].Name)); err == nil {
		defer answer.Body.Close()
		_ = json.NewDecoder(answer.Body).Decode(&listing) // an error gives no tip
	}
	return max(listing.Tip, c.floor(x.Client, x.Item), 1)
}

// write sends one try of a write. x.Content describes body.
func (c *client) write(x *Exchange, body []byte) {
	query, header := fmt.Sprintf("?wait=%dms", x.Wait), http.Header{}
	if x.Key != "" {
		header.Set("Idempotency-Key", x.Key)
	}
	if x.First || x.RepeatAfter != 0 {
		header.Set("Cairn-Repeat-After-Ms", fmt.Sprint(x.RepeatAfter))
	}
	if x.Method == http.MethodPut {
		header.Set("Content-Type", x.Content.Type)
		if !x.KeepsPlace {
			header.Set("Cairn-Place", cmp.Or(x.Content.Place, "none"))
		}
	}
	if x.IfMatch != 0 {
		header.Set("If-Match", etag(x.IfMatch))
	}
	if x.hasBase() {
		header.Set("Cairn-Sent-Over", fmt.Sprint(x.Base))
	}
	if x.IfAbsent {
		header.Set("If-None-Match", "*")
	}
	if x.Queue {
		query += "&queue=ok"
	}
	if x.WantRefusal == 0 {
		c.remember(x, body)
	}
	answer, _ := c.send(x, "/v1/items/"+c.itemPath(x.Item)+query, header, body)
	if x.saved() {
		x.Version, x.Joining = headerNumber(x, answer, "Cairn-Version"), headerFlag(x, answer, "Cairn-Joining")
	}
	if x.saved() || x.unconfirmed() {
		key := answer.Get("Idempotency-Key")
		x.Key = cmp.Or(x.Key, key)
		x.expect(key != "" && key == x.Key, "Idempotency-Key is missing or another")
	}
}

// ask sends a request without a body, and reports whether it got a 200 that fits into reply.
func (c *client) ask(x *Exchange, path string, reply any) bool {
	_, body := c.send(x, path, http.Header{}, nil)
	return x.Status == http.StatusOK && x.expect(json.Unmarshal(body, reply) == nil, "not the documented JSON")
}

// send makes and records one request. The caller may fill in more of x until the run ends.
func (c *client) send(x *Exchange, path string, header http.Header, body []byte) (http.Header, []byte) {
	x.Sent = c.now()
	answer, received, err := c.roundTrip(x.Method, c.urls[x.Device]+path, header, body)
	x.End = c.now()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.record.Exchanges = append(c.record.Exchanges, x)
	if err != nil {
		x.Error = err.Error()
		return nil, nil
	}
	x.Status = answer.StatusCode
	if c.incident == "" {
		c.incident = answer.Header.Get("Cairn-Incident")
	}
	x.expect(c.incident != "" && answer.Header.Get("Cairn-Incident") == c.incident, "wrong Cairn-Incident")
	x.expect(answer.Header.Get("Cache-Control") == "no-store", "no Cache-Control: no-store")
	if x.Status >= http.StatusBadRequest && x.Method != http.MethodHead {
		var problem struct{ Error, Reason, Detail string }
		x.expect(json.Unmarshal(received, &problem) == nil && problem.Error != "" && problem.Detail != "", "not a JSON error")
		if x.Error, x.Reason = problem.Error, problem.Reason; x.Reason == "catching-up" {
			x.Detail = problem.Detail
		}
	}
	if x.servedVersion() || x.saved() {
		seen := [2]int{x.Client, x.Item}
		c.floors[seen] = max(c.floors[seen], headerNumber(x, answer.Header, "Cairn-Version"))
	}
	return answer.Header, received
}

func (c *client) roundTrip(method, address string, header http.Header, body []byte) (*http.Response, []byte, error) {
	request, err := http.NewRequest(method, address, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	request.Header = header
	answer, err := c.http.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer answer.Body.Close()
	received, err := io.ReadAll(answer.Body)
	return answer, received, err
}

// expect notes the first flaw in an answer's form.
func (x *Exchange) expect(holds bool, flaw string) bool {
	if !holds && x.Malformed == "" {
		x.Malformed = flaw
	}
	return holds
}

func headerNumber(x *Exchange, header http.Header, name string) int64 {
	n, err := strconv.ParseInt(header.Get(name), 10, 64)
	x.expect(err == nil && n >= 0 && n < 1<<53, "bad "+name)
	return n
}

func headerFlag(x *Exchange, header http.Header, name string) bool {
	value := header.Get(name)
	x.expect(value == "" || value == "true", "bad "+name)
	return value == "true"
}

func etag(version int64) string { return fmt.Sprintf(`"%d"`, version) }

func contentOf(body []byte, contentType, place string) Content {
	sum := sha256.Sum256(body)
	return Content{Digest: hex.EncodeToString(sum[:8]), Bytes: len(body), Type: contentType, Place: place}
}

// line is an item as listings, copies, statuses and events show it.
type line struct {
	Owner, Name     string
	Type            string
	Place           *place
	Version         int64
	Displaced       int64 `json:"displaced_version"`
	Bytes           int
	Backup, Deleted bool
}

type place struct{ Lat, Lon float64 }

// String gives the form of Cairn-Place.
func (p *place) String() string {
	if p == nil {
		return ""
	}
	return strconv.FormatFloat(p.Lat, 'f', -1, 64) + "," + strconv.FormatFloat(p.Lon, 'f', -1, 64)
}

func (c *client) entries(x *Exchange, lines []line) []Entry {
	entries := make([]Entry, 0, len(lines))
	for _, l := range lines {
		if item, known := c.numbers[[2]string{l.Owner, l.Name}]; x.expect(known, "lists an unknown name") {
			entries = append(entries, Entry{Item: item, Version: l.Version, Bytes: l.Bytes, Type: l.Type, Place: l.Place.String(), Backup: l.Backup, Deleted: l.Deleted, Displaced: l.Displaced})
		}
	}
	return entries
}

// setDifference records how entries differ from before, since whole lists would swamp the record.
func (x *Exchange) setDifference(before map[int]Entry, entries []Entry) map[int]Entry {
	now := make(map[int]Entry, len(entries))
	for _, e := range entries {
		_, twice := now[e.Item]
		x.expect(!twice, "lists an item twice")
		if now[e.Item] = e; before[e.Item] != e {
			x.Entries = append(x.Entries, e)
		}
	}
	for item := range before {
		if _, still := now[item]; !still {
			x.Gone = append(x.Gone, item)
		}
	}
	slices.Sort(x.Gone)
	return now
}
