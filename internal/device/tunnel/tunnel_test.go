package tunnel

import (
	"crypto/rand"
	"errors"
	"net"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/identity"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func endpoint(incident *identity.Incident, name string) *Endpoint {
	return must(New(must(incident.Enroll(name, rand.Reader))))
}

// call has one endpoint dial another, and returns what the one that is called makes of that.
func call(t *testing.T, caller, called *Endpoint) (dialled, accepted *Conn, err error) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	done := make(chan *Conn)
	go func() {
		conn, _ := caller.Call(t.Context(), must(NewFarEnd(listener.Addr().String()).Dial(t.Context(), false)))
		done <- conn
	}()
	accepted, err = called.Accept(t.Context(), must(listener.Accept()))
	if dialled = <-done; dialled != nil {
		t.Cleanup(dialled.Close)
	}
	return dialled, accepted, err
}

func TestEachEndKnowsTheOtherAndRefusesAPacketThatIsTooLong(t *testing.T) {
	t.Parallel()
	incident := must(identity.NewIncident("flood", rand.Reader))
	van, base := endpoint(incident, "van-ü"), endpoint(incident, "base")
	dialled, accepted, err := call(t, van, base)
	if err != nil || dialled.Peer != base.identity.Peer() || accepted.Peer != van.identity.Peer() {
		t.Fatalf("%+v called %+v: %v", accepted, dialled, err)
	}
	defer accepted.Close()
	must(0, dialled.Write([]byte("hello")))
	go dialled.Write(make([]byte, core.MaxPacketBytes+1))
	if packet := must(accepted.Read()); string(packet) != "hello" {
		t.Errorf("read %q", packet)
	}
	if _, err := accepted.Read(); err == nil {
		t.Error("a packet that is too long was taken")
	}
}

func TestACallerMustProveThatItIsEnrolled(t *testing.T) {
	t.Parallel()
	incident, other := must(identity.NewIncident("flood", rand.Reader)), must(identity.NewIncident("flood", rand.Reader))
	base, van := endpoint(incident, "base"), endpoint(incident, "van")

	stranger := endpoint(other, "van")
	stranger.config.VerifyConnection = nil // so that it is the one who is called that decides
	if _, _, err := call(t, stranger, base); !errors.Is(err, identity.ErrStranger) {
		t.Errorf("another incident's device got %v", err)
	}
	stranger.config.Certificates[0].Certificate = van.config.Certificates[0].Certificate
	if _, _, err := call(t, stranger, base); err == nil {
		t.Error("a certificate was taken without its key")
	}
	stranger.config.Certificates = nil
	if _, _, err := call(t, stranger, base); err == nil {
		t.Error("a caller with no certificate was taken")
	}
}

func TestAConnectionKnowsHowLongWhatWasReadHasWaited(t *testing.T) { // bug 3104
	t.Parallel()
	incident := must(identity.NewIncident("flood", rand.Reader))
	dialled, accepted, err := call(t, endpoint(incident, "van"), endpoint(incident, "base"))
	must(0, err)
	defer accepted.Close()
	time.Sleep(100 * time.Millisecond) // since the handshake, which must not count
	sentAt := time.Now()
	must(0, dialled.Write([]byte("hello")))
	must(accepted.Read())
	time.Sleep(200 * time.Millisecond)
	if waited := accepted.Waited(); waited < 100*time.Millisecond || waited > time.Since(sentAt) {
		t.Errorf("it has waited %v of %v", waited, time.Since(sentAt))
	}
}
