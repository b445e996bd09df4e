// Package announce sends a base's announcements on a LAN, and hears those of others.
//
// They are sealed under the incident's first key, so that a device which lacks a revocation still finds the base that has it.
// A recording can make a device dial an address that a base has had, and no more.
package announce

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/device/lan"
	"example.com/cairn/internal/device/nap"
)

// Port is that of the announcements over UDP, and by default of a base's links over TCP. A mesh on the same interface has its own.
const Port = 7441

const purpose = "lan"

var (
	errMissing   = errors.New(`there is no such interface; "ip link" lists them`)
	errUnplugged = errors.New("it is down, or has no cable or network")
	errNoAddress = errors.New("it has no address")
)

// Config describes one device on a LAN.
type Config struct {
	Interface string
	FirstKey  [32]byte
	Self      lan.Member
	Listens   netip.AddrPort // where a base takes links, with an unspecified address for the interface's own
	State     func() lan.State
	// Attached follows the finding of the interface, or of a new one of its name.
	Attached func()
	// Heard takes each sound announcement of another's, and Dropped follows any other packet.
	Heard   func(b lan.Base, its lan.State)
	Dropped func()
}

// Station is a device's part. Its interface may come and go, as a USB adapter does.
type Station struct {
	config Config
	seal   discovery.Seal
	run    uint32

	socket *discovery.Socket // nil while there is no interface
	index  int               // of the interface that it is on

	mu       sync.Mutex
	networks discovery.Networks
	problem  error
}

// New opens nothing yet.
func New(config Config) *Station {
	return &Station{config: config, seal: discovery.NewSeal(config.FirstKey, purpose), run: rand.Uint32()}
}

// State returns the device's addresses on the LAN, and what keeps it off that, if anything does.
func (s *Station) State() (discovery.Networks, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.networks, s.problem
}

// Run follows the interface until ctx ends.
func (s *Station) Run(ctx context.Context) {
	var listeners sync.WaitGroup
	defer listeners.Wait()
	defer s.detach()
	for ; ctx.Err() == nil; nap.For(ctx, lan.AnnounceEvery) {
		networks, err := s.look(&listeners)
		if err == nil && s.config.Self.IsBase() {
			err = s.announce(networks)
		}
		s.mu.Lock()
		s.networks, s.problem = networks, err
		s.mu.Unlock()
	}
}

func (s *Station) detach() {
	if s.socket != nil {
		s.socket.Close()
		s.socket = nil
	}
}

func (s *Station) look(listeners *sync.WaitGroup) (networks discovery.Networks, err error) {
	iface, err := net.InterfaceByName(s.config.Interface)
	if err != nil {
		return nil, errMissing
	}
	if s.socket == nil || iface.Index != s.index {
		s.detach()
		socket, err := discovery.ListenAt(iface, Port)
		if err != nil {
			return nil, err
		}
		s.socket, s.index = socket, iface.Index
		listeners.Go(func() { socket.Hear(s.hear) })
		s.config.Attached()
	}
	if networks = discovery.NetworksOf(iface); iface.Flags&net.FlagRunning == 0 {
		err = errUnplugged
	} else if len(networks) == 0 {
		err = errNoAddress
	}
	return networks, err
}

// announce fails only if it does in every family. A new IPv6 address cannot send for a second or two.
func (s *Station) announce(networks discovery.Networks) (err error) {
	own := networks.First()
	m := message{s.config.Self, s.run, own, s.config.Listens.Port(), s.config.State(), networks.Further(own)}
	if ip := s.config.Listens.Addr().Unmap().WithZone(""); ip.Is4() && !ip.IsUnspecified() {
		m.address, m.further = discovery.Address{V4: ip}, nil
	} else if !ip.IsUnspecified() {
		m.address, m.further = discovery.Address{V6: ip}, nil
	}
	packet, sent := s.seal.Close(m.encode()), false
	for _, to := range []discovery.Address{{V4: discovery.Everyone.V4}, {V6: discovery.Everyone.V6}} {
		if ip := own.Toward(to); ip.IsValid() {
			failure := s.socket.Send(ip, packet)
			err, sent = errors.Join(err, failure), sent || failure == nil
		}
	}
	if sent {
		return nil
	}
	return err
}

func (s *Station) hear(packet []byte, _ time.Duration) {
	opened, sealed := s.seal.Open(packet)
	m, sound := decode(opened)
	if !sealed || !sound {
		s.config.Dropped()
	} else if own, _ := s.State(); len(own) > 0 && !s.leadsHere(m, own) {
		s.config.Heard(m.base(own, s.config.Interface), m.State)
	}
}

// leadsHere is true also of a recording of an earlier run, since a device that called itself would find a twin.
func (s *Station) leadsHere(m message, own discovery.Networks) bool {
	return m.ID == s.config.Self.ID && (m.run == s.run || own.Has(m.base(own, "").At.Addr()) && m.port == s.config.Listens.Port())
}
