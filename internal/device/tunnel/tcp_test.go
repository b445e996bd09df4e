package tunnel

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"
)

func TestANameServerMayBeSlowOrDownAndANameMayMove(t *testing.T) { // bug 1623
	t.Parallel()
	listener := must(Listen("127.0.0.1:0"))
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	farEnd, answers := NewFarEnd("base.example.org:"+port), make(chan answer, 1)
	farEnd.lookUp = func(ctx context.Context, _ string) ([]string, error) {
		select {
		case a := <-answers:
			return a.addresses, a.err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	dial := func() error {
		conn, err := farEnd.Dial(t.Context(), false)
		if err == nil {
			conn.Close()
		}
		return err
	}
	down := errors.New("no name server answers")
	if answers <- (answer{err: down}); dial() != down {
		t.Error("the cause is not named")
	}
	time.AfterFunc(connectWithin+time.Second, func() { answers <- answer{addresses: []string{"127.0.0.2", "127.0.0.1"}} })
	if err := dial(); err != nil {
		t.Fatalf("with a slow name server, and a first address that refuses: %v", err)
	}
	if err := dial(); err != nil {
		t.Fatalf("while it is silent: %v", err)
	}
	answers <- answer{err: down}
	for len(answers) > 0 || farEnd.fresh != nil {
		if err := dial(); err != nil {
			t.Fatalf("once it has failed: %v", err)
		}
	}
	answers <- answer{addresses: []string{"127.0.0.2"}}
	for began := time.Now(); dial() == nil; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("it keeps to an address that the name has left")
		}
	}
}
