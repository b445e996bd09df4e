// Package blackbox checks Cairn's promises from outside. It drives the built binary over HTTP while
// devices fail, records every exchange, and holds the record against each promise. It was written
// from the documents alone, and imports nothing of the node. README.md lists the promises.
package blackbox

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
)

// Millis is a time since the scenario's time 0, or a duration.
type Millis = int64

const second Millis = 1000

// Record is all that the checker sees of a run.
type Record struct {
	Devices     []string
	Items       []Item
	Tracks      [][]Waypoint
	RangeM      float64
	BudgetBytes int64
	Faults      []Fault
	Forks       []Fork
	Links       [][2]int // over IP
	Meetings    []Meeting
	CalmAt      Millis // from here on all devices are together, and none has a fault
	AuditAt     Millis
	Exchanges   []*Exchange
	Watches     []Watch
	Files       []File   // the bodies in the data folders at the audit
	Sought      []int    // the items whose bytes were then looked for in every file
	BytesOn     [][2]int // the devices that had some, each with that item
	LabBehindS  []int    // each time that the lab said how late its air and movement were
}

// Item is a name that the run uses.
type Item struct {
	Owner  int
	Name   string
	Bytes  int
	Exists bool // saved before the run
}

// Waypoint is a place that a device reaches, in a straight line from the one before.
type Waypoint struct{ S, X, Y float64 }

// Fault is a row of faults.csv.
type Fault struct {
	At     Millis
	Kind   string
	Device int
	Arg    int64
}

// Fork is an item whose owner is wiped, and then hears only a mate that was cut off at CutAt.
type Fork struct {
	Item                  int
	CutAt, WipeAt, BackAt Millis
}

// Meeting is the first time that a crew spends beside others.
type Meeting struct {
	Crew     []int
	From, To Millis
}

// The kinds of exchange.
const (
	kindSurvey    = "survey" // the owner's answer before the load, which defines an existing item's first version
	kindRead      = "read"
	kindWrite     = "write"
	kindCopies    = "copies"
	kindList      = "list"
	kindCatalog   = "catalog" // the audit's listing of everything
	kindStatus    = "status"
	kindDisplaced = "displaced"
	kindKeep      = "keep"
	kindReset     = "reset"    // a watch from another device's cursor
	kindCrew      = "crew"     // names a crew, or gives it a keep
	kindStranger  = "stranger" // asks a device outside the crew for that keep
	kindReady     = "ready"    // of a selection that has no item
	kindNoMatch   = "no-match" // any other request with such a selection
)

const (
	noItem   = -1
	noKeep   = -1
	noAnswer = 0 // as a status
)

// Exchange is one request and its answer. Bodies are kept as digests.
type Exchange struct {
	Kind, Method string
	Device, Item int
	Client       int `json:",omitempty"`
	Sent, End    Millis
	Wait         Millis `json:",omitempty"`

	Floor       int64 `json:",omitempty"`
	NoFloor     bool  `json:",omitempty"`
	FloorAsETag bool  `json:",omitempty"`
	OlderOK     bool  `json:",omitempty"`

	From, To int      `json:",omitempty"` // a read's Range, without To, unless that is 0
	Fits     []string `json:",omitempty"` // the digests of the bodies that have the part which it got

	Write       int    `json:",omitempty"` // shared by a write and its repeats
	Key         string `json:",omitempty"`
	NodeKey     bool   `json:",omitempty"` // the node made the key, or is left to
	First       bool   `json:",omitempty"` // it says so, with a Cairn-Repeat-After-Ms of 0
	RepeatAfter Millis `json:",omitempty"` // sent as Cairn-Repeat-After-Ms
	Base        int64  `json:",omitempty"` // sent as Cairn-Sent-Over if it hasBase; 1 is below any version
	IfMatch     int64  `json:",omitempty"`
	IfAbsent    bool   `json:",omitempty"`
	Queue       bool   `json:",omitempty"`
	WantRefusal int    `json:",omitempty"` // the status that a deliberately bad write deserves
	Patch       bool   `json:",omitempty"` // it leaves most of the last body as it was
	KeepsPlace  bool   `json:",omitempty"` // it has no Cairn-Place, and Content has the earlier one
	DropsPlace  bool   `json:",omitempty"`

	Content Content `json:",omitzero"` // sent by a write, received by a read

	Status         int
	Error          string `json:",omitempty"`
	Reason         string `json:",omitempty"`
	Detail         string `json:",omitempty"` // only of catching-up, which has many causes
	Version        int64  `json:",omitempty"`
	Age, Checked   Millis `json:",omitempty"`
	Joining        bool   `json:",omitempty"`
	AgeAtLeast     bool   `json:",omitempty"`
	CheckedAtLeast bool   `json:",omitempty"`
	SupersededBy   int64  `json:",omitempty"`
	Displaced      int64  `json:",omitempty"`
	Conflict       bool   `json:",omitempty"`
	Malformed      string `json:",omitempty"` // how the answer departs from the documented form

	// Entries has what is new since the device's last answer for copies, and what differs from the
	// survey for a listing. Gone has the items that are no longer there.
	Entries   []Entry `json:",omitempty"`
	Gone      []int   `json:",omitempty"`
	UsedBytes int64   `json:",omitempty"`
	Unheld    int     `json:",omitempty"` // kept items that are not held yet, or noKeep
	Ready     bool    `json:",omitempty"`
}

// Content is what a version consists of. A deletion has none.
type Content struct {
	Digest      string
	Bytes       int
	Type, Place string
}

// Entry is a line of a listing, of the copies, of the displaced bodies or of a watch.
type Entry struct {
	Item    int
	Version int64
	Bytes   int    `json:",omitempty"`
	Type    string `json:",omitempty"`
	Place   string `json:",omitempty"`
	Backup  bool   `json:",omitempty"`
	Deleted bool   `json:",omitempty"`
	At      Millis `json:",omitempty"` // when an event arrived

	Displaced int64 `json:",omitempty"` // the version that a catalog says was written over unseen
}

// Watch is a listing, the events from its cursor on, and a second listing well before the stream's end.
type Watch struct {
	Device        int
	From, To      Millis
	Before, After []Entry
	Events        []Entry
}

// File is a body in a data folder, as docs/code.md names it.
type File struct {
	Device, Item   int
	Version, Bytes int64
	Role           string
}

func (x *Exchange) servedVersion() bool {
	return (x.Kind == kindRead || x.Kind == kindSurvey) &&
		slices.Contains([]int{http.StatusOK, http.StatusPartialContent, http.StatusNotModified, http.StatusGone}, x.Status)
}

func (x *Exchange) saved() bool {
	return x.Kind == kindWrite && (x.Status == http.StatusOK || x.Status == http.StatusCreated)
}

func (x *Exchange) unconfirmed() bool { return x.Status == http.StatusGatewayTimeout }

func (x *Exchange) superseded() bool { return x.unconfirmed() && x.Reason == "superseded" }

// undated reports whether nothing in a write says when its first try was.
func (x *Exchange) undated() bool { return !x.First && !x.NodeKey && x.RepeatAfter == 0 }

// bare reports whether a write does not even say what it was made over, so that only an owner which knows its key may take it.
func (x *Exchange) bare() bool { return x.undated() && x.IfMatch == 0 && !x.IfAbsent }

// hasBase reports whether a write names the tip that its client has looked up.
func (x *Exchange) hasBase() bool { return x.Base != 0 && !x.NodeKey && !x.bare() && x.IfMatch == 0 }

func (x *Exchange) notSaved() bool {
	return x.Kind == kindWrite && x.Status == http.StatusServiceUnavailable
}

func (x *Exchange) refused() bool { return x.Status >= http.StatusBadRequest && !x.unconfirmed() }

func (x *Exchange) String() string {
	text := fmt.Sprintf("[%d..%d ms] device %d %s %s", x.Sent, x.End, x.Device, x.Kind, x.Method)
	for _, part := range []struct {
		shown bool
		text  string
	}{
		{x.Item != noItem, fmt.Sprintf("item %d wait=%dms", x.Item, x.Wait)},
		{x.Kind == kindRead && !x.NoFloor, fmt.Sprintf("min=%d", x.Floor)},
		{x.To > 0, fmt.Sprintf("bytes=%d-%d", x.From, x.To-1)},
		{x.OlderOK, "older=ok"},
		{x.Queue, "queue=ok"},
		{x.IfMatch != 0, fmt.Sprintf("if-match=%d", x.IfMatch)},
		{x.IfAbsent, "if-none-match=*"},
		{x.Key != "", "key=" + x.Key},
		{x.NodeKey, "node's-key"},
		{x.First || x.RepeatAfter != 0, fmt.Sprintf("repeat-after=%d", x.RepeatAfter)},
		{true, fmt.Sprintf("-> %d", x.Status)},
		{x.Error != "", x.Error + "/" + x.Reason},
		{x.Detail != "", fmt.Sprintf("%q", x.Detail)},
		{x.Version != 0, fmt.Sprintf("v%d", x.Version)},
		{x.servedVersion(), fmt.Sprintf("age=%d checked=%d", x.Age, x.Checked)},
		{x.AgeAtLeast, "at-least"},
		{x.CheckedAtLeast, "checked-at-least"},
		{x.Joining, "joining"},
		{x.SupersededBy != 0, fmt.Sprintf("superseded-by=%d", x.SupersededBy)},
		{x.Displaced != 0, fmt.Sprintf("displaced=%d", x.Displaced)},
		{x.Conflict, "conflict"},
		{x.Content.Digest != "", fmt.Sprintf("body=%s/%dB", x.Content.Digest, x.Content.Bytes)},
	} {
		if part.shown {
			text += " " + part.text
		}
	}
	return text
}

// Save writes the record as gzipped JSON lines: first all but the exchanges, then one exchange a line.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zip := gzip.NewWriter(file)
	lines := json.NewEncoder(zip)
	head := *r
	head.Exchanges = nil
	err = lines.Encode(head)
	for i := 0; err == nil && i < len(r.Exchanges); i++ {
		err = lines.Encode(r.Exchanges[i])
	}
	return errors.Join(err, zip.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	lines := json.NewDecoder(zip)
	r := new(Record)
	err = lines.Decode(r)
	for err == nil && lines.More() {
		x := new(Exchange)
		err = lines.Decode(x)
		r.Exchanges = append(r.Exchanges, x)
	}
	return r, err
}
