package node

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/storage/disk"
)

// played is a radio whose input a test hands over.
type played struct {
	inputs chan *radio.Input
	closed chan struct{}
}

func (p played) Send(*radio.Output) error { return nil }
func (p played) Problems() []string       { return nil }
func (p played) Close() error             { close(p.closed); return nil }

func (p played) Receive() (*radio.Input, error) {
	select {
	case in := <-p.inputs:
		return in, nil
	case <-p.closed:
		return nil, io.EOF
	}
}

// play returns once the device has taken the input.
func (p played) play(in radio.Input) {
	p.inputs <- &in
	p.inputs <- &radio.Input{At: radio.Uptime(), Skew: in.Skew}
}

func run(t *testing.T, dir string) (*Device, played) {
	incident, err := identity.NewIncident("flood", rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	id, err := incident.Enroll("ada", rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	d, err := Open(Config{Identity: id, DataDir: dir, BudgetBytes: core.DefaultBudgetBytes, BitsPerSecond: core.DefaultBitsPerSecond})
	if err != nil {
		t.Fatal(err)
	}
	air, ended := played{make(chan *radio.Input), make(chan struct{})}, make(chan error)
	go func() { ended <- d.Run(t.Context(), air) }()
	t.Cleanup(func() {
		if err := errors.Join(<-ended, d.Close()); err != nil {
			t.Error(err)
		}
	})
	return d, air
}

func TestFramesThatWaitedAreDroppedAndForeignOnesReported(t *testing.T) {
	d, air := run(t, t.TempDir())
	frames := [][]byte{make([]byte, 100)}
	air.play(radio.Input{Frames: frames, At: radio.Uptime() - 2*radio.MaxFrameWait})
	if status := d.Status(); status.Counters["frames_late"] != 1 || status.Counters["frames_foreign"] != 0 || status.WrongKey {
		t.Errorf("after a late frame: %+v", status)
	}
	air.play(radio.Input{Frames: frames, At: radio.Uptime() + time.Minute})
	if status := d.Status(); !status.WrongKey {
		t.Errorf("after a foreign frame: %+v", status)
	}
}

func TestTheLabSkewsTheWallClock(t *testing.T) {
	d, air := run(t, t.TempDir())
	air.play(radio.Input{Skew: -5 * time.Hour, At: radio.Uptime()})
	if off := time.Until(d.Wall()).Round(time.Hour); off != -5*time.Hour {
		t.Error(off)
	}
}

func TestAReadIsEndedByTheTimerOrItsClient(t *testing.T) {
	d, _ := run(t, t.TempDir())
	read := core.ReadRequest{Owner: "bo", Name: "map", Wait: 50 * time.Millisecond}
	if result, err := d.Read(t.Context(), read); result.Reason == "" || err != nil {
		t.Errorf("%+v, %v", result, err)
	}
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	read.Wait = time.Minute
	d.Read(gone, read)
	if waiting := look(d, func(core.Clock) int { return len(d.reads) }); waiting != 0 {
		t.Errorf("%d reads still wait", waiting)
	}
}

func TestASecondNodeOnTheFolderIsRefused(t *testing.T) {
	dir := t.TempDir()
	d, _ := run(t, dir)
	if _, err := OpenStopped(d.Identity(), dir); !errors.Is(err, disk.ErrLocked) {
		t.Error(err)
	}
}
