package announce

import (
	"net/netip"
	"testing"
)

func TestOnlyAnotherRunElsewhereCanBeATwin(t *testing.T) {
	const here, elsewhere = "10.6.0.1/24", "10.6.0.2/24"
	for name, c := range map[string]struct {
		run   uint32
		own   string
		taken int
	}{"its own": {sample.run, elsewhere, 0}, "a recording": {sample.run + 1, here, 0}, "a twin's": {sample.run + 1, elsewhere, 1}} {
		s, heard, _ := listener(c.own)
		s.run, s.config.Self, s.config.Listens = c.run, sample.Member, netip.AddrPortFrom(netip.IPv6Unspecified(), Port)
		if s.hear(s.seal.Close(sample.encode()), 0); len(*heard) != c.taken {
			t.Errorf("of %s it takes %+v", name, *heard)
		}
	}
}
