package emu

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/device/radio/stream"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/testing/loopback"
)

// device is one device of a part, across its processes.
type device struct {
	part   *part
	number int
	name   string
	port   loopback.Port

	linkPort *loopback.Port // nil unless others dial it
	unlinked atomic.Bool

	faulting sync.Mutex // held while a fault is played

	mu      sync.Mutex
	process *process // nil while it is stopped
	skew    time.Duration
}

func (d *device) home() string         { return filepath.Join(d.part.folder.path, d.name) }
func (d *device) identityFile() string { return filepath.Join(d.home(), "identity") }
func (d *device) data() string         { return filepath.Join(d.home(), "data") }
func (d *device) snapshot() string     { return filepath.Join(d.home(), "snapshot") }
func (d *device) url() string          { return "http://" + d.port.Address() }

func (d *device) current() *process {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.process
}

func (d *device) describe() Device {
	described := Device{Name: d.name, URL: d.url(), Data: d.data(), Part: d.part.Part}
	if p := d.current(); p != nil {
		described.Pid = p.command.Process.Pid
	}
	return described
}

// record tells the hub of a fault that takes effect now.
func (d *device) record(kind string, arg float64, pid int) {
	fault := record.Fault{At: d.part.clock.stamp(), Kind: kind, Device: int32(d.number), Arg: arg}
	d.part.outbox.add(func(n *news) { n.Events = append(n.Events, event{Device: d.number, Fault: fault, Pid: pid}) })
}

// connect gives the device's process its stream, if the stream is that process's.
func (d *device) connect(port *stream.Port, pid int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.process
	if p == nil || p.ended || p.stream != nil || p.command.Process.Pid != pid {
		return false
	}
	p.stream = port
	close(p.connected)
	go d.listen(p)
	return true
}

// listen passes what a node sends on to the hub.
func (d *device) listen(p *process) {
	defer close(p.drained)
	defer p.stream.Close()
	for {
		out, err := p.stream.Receive()
		if err != nil {
			return
		}
		at := max(d.part.clock.at(out.At), 0)
		holdings := packHoldings(d.part.district, out.Holdings)
		d.part.outbox.add(func(n *news) {
			for _, frame := range out.Frames {
				if len(frame.Bytes) > 0 {
					n.Events = append(n.Events, event{Device: d.number, Frame: frame.Bytes, Purpose: frame.Purpose})
				}
			}
			if len(holdings) > 0 || out.Regroups > 0 {
				n.Claims = append(n.Claims, claim{at, d.number, holdings, out.Regroups})
			}
		})
	}
}

// deliver passes a tick to the process with this pid. It never waits, and what
// a paused or dead process would have heard is lost.
func (d *device) deliver(pid int, in radio.Input) {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.process
	if p == nil || p.stream == nil || p.command.Process.Pid != pid {
		return
	}
	if p.paused {
		if in = (radio.Input{Left: in.Left, Skew: in.Skew}); in.Left == 0 {
			return
		}
	}
	in.Skew += d.skew
	_ = p.stream.Send(in) // fails only as the process ends, which follow reports
}

func (d *device) wallSkew() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.part.clock.skew() + d.skew
}

func (d *device) setSkew(skew time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.skew = skew
	if p := d.process; p != nil && p.stream != nil {
		_ = p.stream.Send(radio.Input{Skew: d.part.clock.skew() + skew}) // as in deliver
	}
}
