package uplink_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/testing/noise"
)

const tick = 50 * time.Millisecond

// pair is two devices with no radio, and a connection that takes a tick each way.
type pair struct {
	*testing.T
	incident *identity.Incident
	ids      [2]*identity.Identity
	author   *identity.Identity
	disks    [2]*fake.Disk
	nodes    [2]*core.Node
	now      time.Duration

	bitsPerSecond int

	connection core.UplinkID
	open       bool
	coming     [2][][]byte
	change     func(packet []byte) []byte // nil to leave them as they are
	reason     string                     // for which an end last closed it
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newPair(t *testing.T) *pair {
	keys, pool := rand.NewChaCha8([32]byte{}), fake.NewPool()
	p := &pair{T: t, bitsPerSecond: 50_000, incident: must(identity.NewIncident("flood", keys))}
	p.author = must(p.incident.Enroll("author", keys))
	for side, name := range []string{"van", "base"} {
		p.ids[side], p.disks[side] = must(p.incident.Enroll(name, keys)), pool.NewDisk(0)
		p.start(side)
	}
	return p
}

func (p *pair) clock() core.Clock {
	return core.Clock{Running: p.now, Wall: time.Unix(1_800_000_000, 0).Add(p.now)}
}

func (p *pair) start(side int) {
	seed := [32]byte{byte(side), byte(p.connection), byte(p.now / tick)}
	p.nodes[side] = must(core.Start(core.Config{Identity: p.ids[side], Disk: p.disks[side], Seed: seed, NoRadio: true}, p.clock()))
}

// connect leaves an earlier connection for the acceptor to find dead, and loses what was on it.
func (p *pair) connect() {
	p.nodes[0].Disconnect(p.clock(), p.connection)
	p.connection, p.open, p.coming = p.connection+1, true, [2][][]byte{}
	for side, n := range p.nodes {
		n.Connect(p.clock(), core.Connection{ID: p.connection, Peer: p.ids[1-side].Peer(), Dialled: side == 0, BitsPerSecond: p.bitsPerSecond})
	}
}

func (p *pair) run(span time.Duration) {
	for end := p.now + span; p.now < end; p.now += tick {
		arrived := p.coming
		p.coming = [2][][]byte{}
		for side, n := range p.nodes {
			for _, packet := range arrived[side] {
				if p.change != nil {
					packet = p.change(packet)
				}
				n.Receive(p.clock(), p.connection, packet)
			}
			for _, packet := range n.Step(p.clock()).Packets {
				if packet.To == p.connection && packet.End != nil {
					p.open, p.reason = false, packet.End.Reason
				} else if packet.To == p.connection && p.open {
					p.coming[1-side] = append(p.coming[1-side], packet.Bytes)
				}
			}
		}
	}
}

func bodyOf(name string, version item.Version) []byte {
	return fmt.Append(noise.Bytes(10*len(name)), name, version)
}

func (p *pair) give(side int, name string, version item.Version) {
	must(p.nodes[side].Import(p.clock(), p.author.Seal(item.Commit{Name: name, Version: version}, bodyOf(name, version)).Bytes, 0))
}

// held returns the versions whose bytes a side has, which must be the author's.
func (p *pair) held(side int) map[string]item.Version {
	versions := map[string]item.Version{}
	for _, listed := range p.nodes[side].List(p.clock(), core.Query{Owner: "author", Limit: core.MaxPage}).Items {
		if s, _, ok := p.nodes[side].Export(p.clock(), listed.Owner, listed.Name); ok {
			if versions[s.Name] = s.Version; !bytes.Equal(s.Body(), bodyOf(s.Name, s.Version)) {
				p.Errorf("version %d of %s has other bytes than its author's", s.Version, s.Name)
			}
		}
	}
	return versions
}

func TestAnyTwoCatalogsComeLevelThroughAnyBreaks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		p, random, latest := newPair(t), rand.New(rand.NewPCG(seed, 0)), map[string]item.Version{}
		names := []int{1, 10, 150}[seed%3]
		write := func(sides ...int) {
			name, version := fmt.Sprint("note/", random.IntN(names)), item.Version(1+random.IntN(1000))
			latest[name] = max(latest[name], version)
			for _, side := range sides {
				p.give(side, name, version)
			}
		}
		for range random.IntN(2 * names) {
			write([][]int{{0}, {1}, {0, 1}, {0, 1}}[random.IntN(1+int(seed%4))]...)
		}
		for range random.IntN(12) {
			for p.connect(); random.IntN(8) > 0; p.run(tick * time.Duration(random.IntN(6))) {
				write(random.IntN(2))
			}
			if side := random.IntN(8); side < 2 {
				must(0, p.nodes[side].Close(p.clock()))
				p.start(side)
			}
		}
		p.connect()
		p.run(90 * time.Second)
		for side := range p.nodes {
			if held := p.held(side); fmt.Sprint(held) != fmt.Sprint(latest) || !p.open {
				t.Fatalf("seed %d: side %d holds %v, want %v (%s)", seed, side, held, latest, p.reason)
			}
		}
	}
}

func TestRivalListsOfRevokedDevicesShareNothing(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	for side, lost := range []string{"ada", "bo"} {
		copied := *p.incident
		must(p.nodes[side].Revoke(p.clock(), must(copied.Revoke(lost))))
	}
	p.give(0, "map", 1)
	p.connect()
	if p.run(10 * time.Second); p.open || len(p.held(1)) > 0 {
		t.Errorf("the link is open: %v, and has carried %v", p.open, p.held(1))
	}
}

// changeOne writes over a part of the packet that has a number.
func changeOne(number uint8, at uint16, with []byte) func([]byte) []byte {
	seen := 0
	return func(packet []byte) []byte {
		if seen++; seen-1 != int(number) {
			return packet
		}
		from := int(at) % (len(packet) + 1)
		return slices.Concat(packet[:from], with, packet[min(from+len(with), len(packet)):])
	}
}

// FuzzPackets changes one packet of a conversation that has every kind of message. An enrolled
// device can send anything, and the other must never panic, hang, or hold what no author wrote.
func FuzzPackets(f *testing.F) {
	for number := range 40 {
		f.Add(uint8(number), uint16(3*number), []byte{byte(number), 0xff, byte(7 * number)})
	}
	f.Fuzz(func(t *testing.T, number uint8, at uint16, with []byte) {
		p := newPair(t)
		for n := range 20 {
			p.give(n%2, fmt.Sprint("note/", n), 5)
			p.give(n/3%2, fmt.Sprint("note/", n), 4)
		}
		p.change = changeOne(number, at, with)
		p.connect()
		p.run(3 * time.Second)
		must(p.nodes[0].Revoke(p.clock(), must(p.incident.Revoke("lost"))))
		p.nodes[0].Write(p.clock(), 1, core.WriteRequest{Name: "order", Body: []byte("go north"), Wait: 5 * time.Second})
		p.run(5 * time.Second)
		p.held(0)
		p.held(1)
	})
}

func TestRateCoversTheHandshakeAndTCPsAnswers(t *testing.T) {
	t.Parallel()
	// The sizes are a real connection's. At this rate a packet is one segment.
	const handshake, record, headers, span = 2416, 26, 52, 30 * time.Second
	p := newPair(t)
	for n := range 600 {
		p.give(n%2, fmt.Sprint("note/", n), 1)
	}
	p.bitsPerSecond = core.MinLinkBitsPerSecond
	sent := [2]int{handshake, handshake}
	for p.connect(); p.now < span; {
		p.run(tick)
		for to, packets := range p.coming {
			for _, packet := range packets {
				sent[1-to] += len(packet) + record + headers
				sent[to] += headers
			}
		}
	}
	for side, bytes := range sent {
		if rate := bytes * 8 / int(span.Seconds()); rate > p.bitsPerSecond*101/100 || rate < p.bitsPerSecond*9/10 {
			t.Errorf("side %d has sent %d bits a second", side, rate)
		}
	}
}
