package district

import (
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

// Patience is how long after its wait has run out a client gives a device up as down.
const Patience = 3 * time.Second

// WriteWait is the wait that the lab's writes ask for. Reads ask for the scenario's deadline.
const WriteWait = 5 * time.Second

// Clients plays the part of the scenario's clients that is the same over HTTP
// and in the simulator: they carry floors and edit bodies. It is for one goroutine at a time.
type Clients struct {
	editor *editor
	floors []map[int32]uint64 // by item, then client: the highest version seen
	past   Past               // with this run's writes so far
}

// NewClients returns clients that have seen only their own writes of time 0.
func (d *District) NewClients() *Clients {
	c := &Clients{editor: &editor{d, map[int]int{}, map[int][]edit{}}, floors: make([]map[int32]uint64, len(d.Items))}
	for index, i := range d.existing {
		c.floors[i] = map[int32]uint64{int32(d.Items[i].Owner): uint64(d.listings[index].Version)}
	}
	return c
}

// Begin returns the row of an operation that leaves on time, with a read's floor
// in Min, and the body of a write. Its outcome is Down until the driver sets another.
func (c *Clients) Begin(op scenario.Op) (row record.Op, body []byte) {
	at := record.MsOf(op.At)
	row = record.Op{Start: at, Sent: at, Client: int32(op.Client), Device: int32(op.Device), Item: int32(op.Item)}
	switch op.Kind {
	case scenario.Read:
		row.Kind, row.Min = record.Read, c.Floor(row)
	case scenario.Write:
		body = c.editor.edit(op.Item, op.Changed)
		c.past.Edits = append(c.past.Edits, Edit{op.Item, op.Changed})
		row.Kind, row.Digest = record.Write, record.DigestOf(body)
	case scenario.Delete:
		row.Kind = record.Delete
	}
	return row, body
}

// Floor returns the highest version of its item that an operation's client has seen.
func (c *Clients) Floor(row record.Op) uint64 { return c.floors[row.Item][row.Client] }

// End returns an answered row as the history must have it. A version raises the
// client's floor. A late answer, below a floor that rose while the read waited,
// is discarded; one below the floor that the read carried is left for the checker.
func (c *Clients) End(row record.Op) record.Op {
	if row.Kind.Writes() {
		c.past.Writes = append(c.past.Writes, row)
	}
	if row.Version == 0 || row.Kind == record.Probe {
		return row
	}
	switch floor := c.Floor(row); {
	case row.Version > floor:
		if c.floors[row.Item] == nil {
			c.floors[row.Item] = map[int32]uint64{}
		}
		c.floors[row.Item][row.Client] = row.Version
	case row.Served() && row.Version < floor && row.Version >= row.Min:
		row.Outcome, row.Version, row.Digest, row.Age = record.OnlyOlder, 0, 0, 0
	}
	return row
}
