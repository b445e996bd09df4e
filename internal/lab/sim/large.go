package sim

import (
	"bytes"
	"errors"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/cut"
)

var (
	errStopped   = errors.New("the node does not run")
	errNotSynced = errors.New("the disk has not synced the chunks")
)

// Span is the bytes of a large body from one offset up to another.
type Span [2]int

// Of makes it a core.Span.
func (s Span) Of(*item.Commit) (from, to int) { return s[0], s[1] }

// WriteLarge has a client write a large body as the API does. It steps until the chunks are synced, and then
// sends their list, which is the body that the checker sees. After an error no write has been sent.
func (s *Sim) WriteLarge(client, device, number int, body []byte, syncWithin, wait time.Duration) (*Call, error) {
	d := s.devices[device]
	use, of := d.user(), item.KeyOf(s.Owner(number), s.Items[number].Name)
	var claim *core.Claim
	if err := use(func(n *core.Node) error { claim = n.Claim(core.WriteRequest{}); return nil }); err != nil {
		return nil, err
	}
	defer use(func(n *core.Node) error { n.Release(claim); return nil })
	list, err := cut.Body(bytes.NewReader(body), func(c item.Chunk, part []byte) error {
		defer s.Step()
		return use(func(n *core.Node) error {
			return n.AddChunk(s.Clock(device), claim, d.identity.Seal(c.Commit(of), part))
		})
	})
	if err == nil {
		err = s.flush(use, syncWithin)
	}
	if err != nil {
		return nil, err
	}
	c := s.Write(client, device, number, 1)
	c.WriteRequest.Body, c.WriteRequest.LargeBytes, c.WriteRequest.Wait = list.Encode(), len(body), wait
	c.Digest, c.Queue = record.DigestOf(c.WriteRequest.Body), s.QueuesLarge
	s.Step()
	return c, nil
}

func (s *Sim) flush(use user, within time.Duration) (err error) {
	var synced func() (bool, error)
	s.RunUntil(within, func() bool {
		err = use(func(n *core.Node) error {
			if synced == nil {
				synced = n.Flush()
			}
			if done, err := synced(); done || err != nil {
				return err
			}
			return errNotSynced
		})
		return err != errNotSynced
	})
	return err
}

// LargeBytes returns what a device would send of a large version that it has just served. The span may pass its end.
func (s *Sim) LargeBytes(device int, list *item.Sealed, span Span) (body []byte, err error) {
	err = s.devices[device].user()(func(n *core.Node) error {
		at := 0
		for _, c := range list.List().Chunks {
			if from, to := max(span[0]-at, 0), min(span[1]-at, c.Size()); from < to {
				chunk, err := n.Chunk(s.Clock(device), list.Owner, list.Name, c)
				if err != nil {
					return err
				}
				body = append(body, chunk.Body()[from:to]...)
			}
			at += c.Size()
		}
		return nil
	})
	return body, err
}

// user calls into one run of a node between ticks, where its power may fail as in a tick.
type user func(call func(*core.Node) error) error

func (d *device) user() user {
	node := d.node
	return func(call func(*core.Node) error) (err error) {
		if err = errStopped; node == nil || d.node != node {
			return err
		}
		defer d.sim.handleFailure(d)
		defer d.catch()
		d.driveSlowDisk() // it may have turned slow since the node's last step
		return call(node)
	}
}
