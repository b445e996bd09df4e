package node

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/testing/loopback"
)

// paired is one of two radios that hear each other.
type paired struct {
	in, other chan *radio.Input
	closed    chan struct{}
}

func (p paired) Problems() []string { return nil }
func (p paired) Close() error       { close(p.closed); return nil }

func (p paired) Send(out *radio.Output) error {
	heard := &radio.Input{At: radio.Uptime()}
	for _, frame := range out.Frames {
		heard.Frames = append(heard.Frames, frame.Bytes)
	}
	for to, in := range map[chan *radio.Input]*radio.Input{p.other: heard, p.in: {Left: len(out.Frames), At: radio.Uptime()}} {
		select {
		case to <- in:
		default: // its device has stopped
		}
	}
	return nil
}

func (p paired) Receive() (*radio.Input, error) {
	select {
	case in := <-p.in:
		return in, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

// until runs something until the test ends, or the function that it returns is called.
func until(t *testing.T, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := run(ctx); err != nil {
			t.Error(err)
		}
	}()
	stop = func() { cancel(); <-ended }
	t.Cleanup(stop)
	return stop
}

func runWith(t *testing.T, incident *identity.Incident, name string, air radio.Radio) *Device {
	d := must(Open(Config{Identity: must(incident.Enroll(name, rand.Reader)), DataDir: t.TempDir(), NoRadio: air == nil}))
	if air == nil {
		air = radio.None()
	}
	until(t, func(ctx context.Context) error { return errors.Join(d.Run(ctx, air), d.Close()) })
	return d
}

// site returns a van, and a handheld in its range.
func site(t *testing.T, incident *identity.Incident, name string) (van, handheld *Device) {
	a, b := make(chan *radio.Input, 1<<16), make(chan *radio.Input, 1<<16)
	return runWith(t, incident, name+"-van", paired{a, b, make(chan struct{})}), runWith(t, incident, name, paired{b, a, make(chan struct{})})
}

func dial(t *testing.T, d *Device, address string) {
	until(t, func(ctx context.Context) error { return d.Link(ctx, Links{Dial: []string{address}, Log: io.Discard}) })
}

func listen(t *testing.T, d *Device, address string) (stop func()) {
	listener := must(net.Listen("tcp", address))
	return until(t, func(ctx context.Context) error { return d.Link(ctx, Links{Listener: listener, Log: io.Discard}) })
}

func save(t *testing.T, d *Device, text string) {
	t.Helper()
	eventually(t, "it is saved", func() bool {
		return must(d.Write(t.Context(), core.WriteRequest{Name: "hazard", Body: []byte(text), Wait: 5 * time.Second})).Outcome == writing.Saved
	})
}

func reads(t *testing.T, d *Device, owner, text string) bool {
	result := must(d.Read(t.Context(), core.ReadRequest{Owner: owner, Name: "hazard", HasFloor: true, Wait: time.Second}))
	return result.Sealed != nil && string(result.Sealed.Body()) == text
}

func awaitProblem(t *testing.T, d *Device, words string) {
	t.Helper()
	eventually(t, "the link is down with "+words, func() bool {
		links := d.Status().Links
		return len(links) == 1 && !links[0].Working && strings.Contains(links[0].Problem, words)
	})
}

func TestTwoSitesShareThroughALinkAndAcrossItsOutage(t *testing.T) {
	t.Parallel()
	incident, port := must(identity.NewIncident("flood", rand.Reader)), must(loopback.Reserve(0))
	defer port.Release()
	westVan, west := site(t, incident, "west")
	eastVan, east := site(t, incident, "east")
	stopListening := listen(t, eastVan, port.Address())
	dial(t, westVan, port.Address())
	save(t, west, "gas leak")
	eventually(t, "the other site reads it", func() bool { return reads(t, east, "west", "gas leak") })

	stopListening()
	awaitProblem(t, westVan, "refused")
	save(t, west, "all clear")
	save(t, east, "road cut")
	if reads(t, east, "west", "all clear") {
		t.Error("an edit has crossed a link that is down")
	}
	listen(t, eastVan, port.Address())
	eventually(t, "each site reads the other's", func() bool { return reads(t, east, "west", "all clear") && reads(t, west, "east", "road cut") })
	if status := eastVan.Status(); len(status.Neighbours) > 1 || len(status.Group) > 2 {
		t.Errorf("the van has the neighbours %v and the group %v", status.Neighbours, status.Group)
	}
}

func TestALinkIsOnlyForSoundDevicesOfItsIncident(t *testing.T) {
	t.Parallel()
	incident, port := must(identity.NewIncident("flood", rand.Reader)), must(loopback.Reserve(0))
	defer port.Release()
	base, van := runWith(t, incident, "base", nil), runWith(t, incident, "van", nil)
	stranger := runWith(t, must(identity.NewIncident("flood", rand.Reader)), "van", nil)
	listen(t, base, port.Address())

	dial(t, stranger, port.Address())
	awaitProblem(t, stranger, identity.ErrStranger.Error())
	dial(t, van, port.Address())
	save(t, base, "gas leak")
	must(base.Revoke(must(incident.Revoke("van"))))
	awaitProblem(t, van, "hung up at once")
	if status := base.Status(); len(van.Status().Revoked) > 0 || slices.ContainsFunc(status.Links, func(l LinkStatus) bool { return l.Working }) {
		t.Errorf("the revoked device has the new key, or a link: %+v", status.Links)
	}
}

type countingListener struct {
	net.Listener
	calls atomic.Int32
}

func (l *countingListener) Accept() (net.Conn, error) {
	defer l.calls.Add(1)
	return l.Listener.Accept()
}

func TestARevokedVanDoesNotKeepDialling(t *testing.T) { // bug 1280
	t.Parallel()
	incident, listener := must(identity.NewIncident("flood", rand.Reader)), &countingListener{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	base, van := runWith(t, incident, "base", nil), runWith(t, incident, "van", nil)
	must(base.Revoke(must(incident.Revoke("van"))))
	until(t, func(ctx context.Context) error { return base.Link(ctx, Links{Listener: listener, Log: io.Discard}) })
	dial(t, van, listener.Addr().String())
	awaitProblem(t, van, "hung up at once")
	if time.Sleep(2 * core.RedialAfter); listener.calls.Load() != 1 {
		t.Errorf("it has dialled %d times", listener.calls.Load())
	}
}

func TestAFarEndThatIsDownBehindAForwarderCostsFewHandshakes(t *testing.T) { // bug 1624
	t.Parallel()
	incident, listener := must(identity.NewIncident("flood", rand.Reader)), must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	base, van := runWith(t, incident, "base", nil), runWith(t, incident, "van", nil)
	dial(t, van, listener.Addr().String())
	const calls = 4
	began, handshakes := time.Now(), 0
	for range calls {
		caller := must(listener.Accept())
		must(0, caller.SetReadDeadline(time.Now().Add(20*time.Millisecond)))
		if n, _ := caller.Read(make([]byte, 1)); n > 0 {
			handshakes++
		}
		caller.Close()
	}
	if took := time.Since(began); handshakes > 1 || took < (calls-1)*core.RedialAfter {
		t.Errorf("%d calls in %v began %d handshakes", calls, took, handshakes)
	}
	awaitProblem(t, van, "port forwarder")
	until(t, func(ctx context.Context) error { return base.Link(ctx, Links{Listener: listener, Log: io.Discard}) })
	save(t, van, "gas leak")
}

func TestAStartWaitsForASlowHandshake(t *testing.T) {
	t.Parallel()
	incident, listener := must(identity.NewIncident("flood", rand.Reader)), must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	d := must(Open(Config{Identity: must(incident.Enroll("base", rand.Reader)), DataDir: t.TempDir(), NoRadio: true, Links: core.ExpectedLinks{Dials: 1}}))
	until(t, func(ctx context.Context) error { return errors.Join(d.Run(ctx, radio.None()), d.Close()) })
	dial(t, d, listener.Addr().String())
	defer must(listener.Accept()).Close() // and it says nothing yet
	read := core.ReadRequest{Owner: "van", Name: "hazard", HasFloor: true, Wait: core.RedialWithin + time.Second}
	if result := must(d.Read(t.Context(), read)); result.Reason != core.CatchingUp {
		t.Errorf("it answered %q while its far end was about to speak", result.Reason)
	}
}
