package mesh

import (
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/device/mesh/overlay"
	"example.com/cairn/internal/device/radio"
)

// labRadio is a Radio whose network is the lab's model of a mesh. The lab also sets its clock and its position.
type labRadio struct {
	*Radio
	lab     radio.Radio
	address netip.Addr
	skew    atomic.Int64
}

// OpenInLab is Open with the lab's stream in place of sockets. The interface is named by the device's IPv4 address.
// Each packet goes to the lab as a frame whose purpose is the address that it is for.
func OpenInLab(config Config, lab radio.Radio, skew time.Duration) (radio.Radio, error) {
	address, err := netip.ParseAddr(config.Interface)
	if err != nil {
		return nil, fmt.Errorf("in the lab, --mesh is an address: %w", err)
	}
	r, ctx := newRadio(config)
	l := &labRadio{Radio: r, lab: lab, address: address}
	l.skew.Store(int64(skew))
	r.start(ctx, l)
	r.workers.Go(l.listen)
	return l, nil
}

// listen stops the radio when the lab has gone.
func (l *labRadio) listen() {
	defer l.stop()
	for {
		in, err := l.lab.Receive()
		if err != nil {
			return
		}
		l.skew.Store(int64(in.Skew))
		for _, packet := range in.Frames {
			l.hear(packet, radio.Uptime()-in.At)
		}
		if in.HasFix {
			l.Fix(in.Fix)
		}
	}
}

// Receive adds the lab's skew.
func (l *labRadio) Receive() (*radio.Input, error) {
	in, err := l.Radio.Receive()
	if err == nil {
		in.Skew = time.Duration(l.skew.Load())
	}
	return in, err
}

func (l *labRadio) look() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.seen.iface, l.seen.address = &net.Interface{Flags: net.FlagUp | net.FlagRunning}, discovery.Address{V4: l.address}
}

func (l *labRadio) send(_ overlay.Lane, to netip.Addr, packet []byte) error {
	return l.lab.Send(&radio.Output{Frames: []core.Frame{{Bytes: packet, Purpose: to.String()}}, At: radio.Uptime()})
}

func (l *labRadio) keep(func(overlay.Lane) bool) {}

func (l *labRadio) close() { l.lab.Close() }
