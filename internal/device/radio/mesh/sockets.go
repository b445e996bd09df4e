package mesh

import (
	"net"
	"net/netip"

	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/device/mesh/overlay"
)

// sockets are a network that Linux has an interface to.
type sockets struct {
	radio    *Radio
	iface    *net.Interface // that they are on
	listener *discovery.Socket
	outlets  map[overlay.Lane]*discovery.Socket
}

// attach moves the sockets to an interface.
func (s *sockets) attach(iface *net.Interface) error {
	listener, err := discovery.Listen(iface)
	if err != nil {
		return err
	}
	s.close()
	s.iface, s.listener = iface, listener
	s.radio.workers.Go(func() { listener.Hear(s.radio.hear) })
	return nil
}

// look follows the interface. An adapter that was unplugged comes back as a new one of the same name.
func (s *sockets) look() {
	r := s.radio
	var networks discovery.Networks
	iface, err := net.InterfaceByName(r.config.Interface)
	if err == nil {
		networks = discovery.NetworksOf(iface)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil && iface.Index != s.iface.Index {
		err = s.attach(iface)
	}
	r.seen.iface, r.seen.unusable, r.seen.address, r.seen.networks = iface, err, networks.First(), networks
}

func (s *sockets) send(lane overlay.Lane, to netip.Addr, packet []byte) error {
	if s.outlets[lane] == nil {
		outlet, err := discovery.Outlet(s.iface)
		if err != nil {
			return err
		}
		s.outlets[lane] = outlet
	}
	return s.outlets[lane].Send(to, packet)
}

func (s *sockets) keep(used func(overlay.Lane) bool) {
	for lane, outlet := range s.outlets {
		if !used(lane) {
			outlet.Close()
			delete(s.outlets, lane)
		}
	}
}

func (s *sockets) close() {
	if s.listener != nil {
		s.listener.Close()
	}
	s.keep(func(overlay.Lane) bool { return false })
}
