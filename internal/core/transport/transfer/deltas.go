package transfer

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/core/transport/delta"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	maxChainSteps = 12
	// stepBytes is the most that a step's base and lengths take.
	stepBytes = 2 + 1 + 3
)

type step struct {
	base   Base
	signer []byte // of the version that it makes, if that is not the base's
	patch  []byte
}

// chain is the run of small edits that ends in one version. A device passes
// chains on whether or not it holds the item.
type chain struct {
	version item.Version
	head    item.Abridged // the version's commit
	whole   int           // the bytes of that and the stored body
	steps   []step        // oldest first
}

func (c *chain) from(base Base) []step {
	if base == Previous {
		return c.steps[len(c.steps)-1:]
	}
	at := slices.IndexFunc(c.steps, func(s step) bool { return s.base == base })
	if at < 0 {
		return nil
	}
	return c.steps[at:]
}

func (c *chain) size(steps []step) int {
	bytes := 2 + len(c.head)
	for _, s := range steps {
		bytes += len(s.signer) + len(s.patch) + stepBytes
	}
	return bytes
}

// shorten drops the oldest steps while sending them all would take more than the version whole, which may be all that a receiver takes.
func (c *chain) shorten() {
	for len(c.steps) > maxChainSteps || len(c.steps) > 1 && c.size(c.steps) >= c.whole {
		c.steps = c.steps[1:]
	}
}

func (c *chain) encode(steps []step) []byte {
	w := make(wire.Writer, 0, c.size(steps))
	w.Bytes(c.head)
	for _, s := range steps {
		w.Fixed(uint64(s.base), 2)
		w.Bytes(s.signer)
		w.Bytes(s.patch)
	}
	return w
}

// parseChain takes the size of the packed body from the catalog, or 0.
func parseChain(ref Ref, data []byte, packed int) *chain {
	r := wire.NewReader(data)
	c := &chain{version: ref.Version, head: r.Bytes(item.MaxHeadBytes)}
	size, ok := c.head.Size()
	if !ok {
		return nil
	}
	c.whole = len(c.head) + cmp.Or(packed, size)
	for r.More() && len(c.steps) < maxChainSteps {
		c.steps = append(c.steps, step{Base(r.Fixed(2)), r.Bytes(item.SignerBytes), r.Bytes(maxBlobBytes)})
	}
	if !r.OK() || r.More() || len(c.steps) == 0 {
		return nil
	}
	return c
}

// apply returns the unverified version that the chain makes of old, or nil.
func (c *chain) apply(old *item.Sealed) *item.Sealed {
	body, signer := old.Body(), old.Signer()
	for _, s := range c.from(BaseOf(old.Version)) {
		var err error
		if body, err = delta.Apply(body, s.patch); err != nil {
			return nil
		}
		if len(s.signer) > 0 {
			signer = s.signer
		}
	}
	s, _ := c.head.Join(&old.Commit, c.version, signer, body)
	return s
}

// deltas keeps the latest chains, within a limit of bytes.
type deltas struct {
	chains       map[item.Key]*chain
	order        []Ref // oldest first
	bytes, limit int
}

func (d *deltas) find(ref Ref) *chain {
	if c := d.chains[ref.Key]; c != nil && c.version == ref.Version {
		return c
	}
	return nil
}

// size returns the bytes that take base to ref, or 0 if no chain does.
func (d *deltas) size(ref Ref, base Base) int {
	if base == 0 {
		return 0
	}
	c := d.find(ref)
	if c == nil {
		return 0
	}
	if steps := c.from(base); steps != nil {
		return c.size(steps)
	}
	return 0
}

// extend records the edit from previous to next, if it is small.
func (d *deltas) extend(previous, next *item.Sealed) {
	s := step{base: BaseOf(previous.Version), patch: delta.Make(previous.Body(), next.Body())}
	if s.patch == nil || len(s.patch) >= len(next.Stored)/2 {
		return
	}
	if !slices.Equal(previous.Signer(), next.Signer()) {
		s.signer = next.Signer()
	}
	head := next.Abridge()
	d.add(next.Key(), &chain{next.Version, head, len(head) + len(next.Stored), []step{s}})
}

func (d *deltas) add(key item.Key, c *chain) {
	if old := d.chains[key]; old != nil {
		if old.version > c.version || old.version == c.version && len(old.steps) >= len(c.steps) {
			return
		}
		if at := slices.IndexFunc(old.steps, func(s step) bool { return s.base == c.steps[0].base }); at >= 0 {
			c.steps = slices.Concat(old.steps[:at], c.steps)
		} else if BaseOf(old.version) == c.steps[0].base {
			c.steps = slices.Concat(old.steps, c.steps)
		}
		c.shorten()
		d.drop(key)
	}
	d.chains[key], d.order = c, append(d.order, Ref{key, c.version})
	d.bytes += c.size(c.steps)
	d.trim(d.limit)
}

func (d *deltas) trim(limit int) {
	for d.bytes > limit || len(d.order) > limit/commitBytes {
		if d.find(d.order[0]) != nil {
			d.drop(d.order[0].Key)
		}
		d.order = d.order[1:]
	}
}

func (d *deltas) drop(key item.Key) {
	if c := d.chains[key]; c != nil {
		d.bytes -= c.size(c.steps)
		delete(d.chains, key)
	}
}
