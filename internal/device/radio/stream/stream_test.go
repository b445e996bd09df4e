package stream

import (
	"bytes"
	"net"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

func connect(t *testing.T) (*Port, *Radio) {
	t.Helper()
	socket := filepath.Join(t.TempDir(), "air")
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: socket})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ports := make(chan *Port, 1)
	go func() {
		defer close(ports)
		if conn, err := listener.AcceptUnix(); err == nil {
			port, _ := Greet(conn, func(string) time.Duration { return -time.Hour })
			ports <- port
		}
	}()
	node, skew, err := Dial(socket, "ada")
	port := <-ports
	if err != nil || skew != -time.Hour || port.Device != "ada" {
		t.Fatalf("skew %v, port %v, error %v", skew, port, err)
	}
	t.Cleanup(func() { port.Close(); node.Close() })
	return port, node
}

func TestBatchesCrossUnchanged(t *testing.T) {
	port, node := connect(t)
	in := radio.Input{Frames: [][]byte{{1}, {2, 3}}, Left: 3, HasFix: true, Fix: item.PlaceAt(-33.9, 151.2), Skew: time.Minute}
	if err := port.Send(in); err != nil {
		t.Fatal(err)
	}
	heard, err := node.Receive()
	if in.At = heard.At; err != nil || heard.At == 0 || !reflect.DeepEqual(*heard, in) {
		t.Errorf("node got %+v, %v", heard, err)
	}
	out := &radio.Output{
		Frames:   []core.Frame{{Bytes: []byte{9}, Purpose: "beacon"}},
		Holdings: []core.Holding{{Key: 1 << 63, Version: item.MaxVersion, State: core.Retired, Fetched: true}},
		Regroups: 2, At: time.Second,
	}
	if err := node.Send(out); err != nil {
		t.Fatal(err)
	}
	node.Close()
	if got, err := port.Receive(); err != nil || !reflect.DeepEqual(got, out) {
		t.Errorf("lab got %+v, %v", got, err)
	}
}

func TestPausedNodeLosesFramesButNoQueueNotices(t *testing.T) {
	port, node := connect(t)
	const ticks = 5000
	frame := bytes.Repeat([]byte{7}, radio.MaxFrameBytes)
	for range ticks {
		if err := port.Send(radio.Input{Frames: [][]byte{frame}, Left: 1}); err != nil {
			t.Fatal(err)
		}
	}
	frames := 0
	for left := 0; left < ticks; {
		in, err := node.Receive()
		if err != nil {
			t.Fatal(err)
		}
		left, frames = left+in.Left, frames+len(in.Frames)
		if err := port.Send(radio.Input{}); err != nil {
			t.Fatal(err)
		}
	}
	if frames == 0 || frames == ticks {
		t.Errorf("%d of %d frames arrived", frames, ticks)
	}
}

func FuzzBatches(f *testing.F) {
	f.Add([]byte{0, 0, 1, 3, 2, 2, 1, 9})
	f.Fuzz(func(t *testing.T, b []byte) {
		var first, second radio.Input
		r := wire.NewReader(b)
		if readInput(&r, &first) == nil {
			var w wire.Writer
			writeInput(&w, &first)
			r = wire.NewReader(w)
			if err := readInput(&r, &second); err != nil || !reflect.DeepEqual(first, second) {
				t.Errorf("%+v came back as %+v, %v", first, second, err)
			}
		}
		r = wire.NewReader(b)
		if out, _ := readOutput(&r); len(out.Holdings)+len(out.Frames) > len(b) {
			t.Errorf("%d bytes made %+v", len(b), out)
		}
	})
}
