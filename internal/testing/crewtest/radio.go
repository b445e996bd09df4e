package crewtest

import (
	"bytes"
	"net"
	"slices"
	"time"

	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/model/item"
)

// Every device starts here.
const lat, lon = 53.54, 9.98

// inputQueue is far more than a running device lets pile up; a frame beyond it is lost.
const inputQueue = 1 << 14

// pieceBytes is more than any frame of a small crew has, unless it carries part of a large version.
const pieceBytes = 1000

type perfectRadio struct {
	device *Device
	inputs chan radio.Input
	fixes  *time.Ticker
	closed chan struct{}
}

func (d *Device) newRadio() *perfectRadio {
	d.crew.mu.Lock()
	defer d.crew.mu.Unlock()
	d.radio = &perfectRadio{d, make(chan radio.Input, inputQueue), time.NewTicker(time.Second), make(chan struct{})}
	return d.radio
}

func (r *perfectRadio) Receive() (*radio.Input, error) {
	select {
	case in := <-r.inputs:
		return &in, nil
	case <-r.fixes.C:
		return &radio.Input{HasFix: true, Fix: r.device.position(), At: radio.Uptime()}, nil
	case <-r.closed:
		return nil, net.ErrClosed
	}
}

func (r *perfectRadio) Send(out *radio.Output) error {
	if len(out.Frames) == 0 {
		return nil
	}
	heard := radio.Input{At: radio.Uptime()}
	for _, frame := range out.Frames {
		heard.Frames = append(heard.Frames, bytes.Clone(frame.Bytes))
	}
	r.give(radio.Input{Left: len(out.Frames), At: heard.At})
	crew := r.device.crew
	crew.mu.Lock()
	defer crew.mu.Unlock()
	for _, other := range crew.devices {
		if other != r.device && other.island == r.device.island && other.radio != nil {
			other.radio.give(heard)
		}
	}
	if d := r.device; d.leaving != nil && slices.ContainsFunc(heard.Frames, func(frame []byte) bool { return len(frame) > pieceBytes }) {
		d.island, d.leaving = *d.leaving, nil
	}
	return nil
}

func (r *perfectRadio) give(in radio.Input) {
	select {
	case r.inputs <- in:
	default:
	}
}

func (r *perfectRadio) Problems() []string { return nil }

func (r *perfectRadio) Close() error {
	close(r.closed)
	return nil
}

// MoveWhileSending takes the device to another island as soon as the first part of a large version has left it.
func (d *Device) MoveWhileSending(island int) {
	d.crew.mu.Lock()
	defer d.crew.mu.Unlock()
	d.leaving = &island
}

// StandAt puts the device so many metres from where it started. That does not change whom it hears.
func (d *Device) StandAt(east, north float64) {
	d.crew.mu.Lock()
	defer d.crew.mu.Unlock()
	d.east, d.north = east, north
}

// LoseFix has the device's receiver say from now on that it has no position.
func (d *Device) LoseFix() {
	d.crew.mu.Lock()
	defer d.crew.mu.Unlock()
	d.noFix = true
}

func (d *Device) position() item.Place {
	d.crew.mu.Lock()
	defer d.crew.mu.Unlock()
	if d.noFix {
		return item.Place{}
	}
	return item.PlaceAt(lat, lon).Moved(d.east, d.north)
}
