package announce

import (
	"net/netip"
	"testing"

	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/device/lan"
)

var (
	both   = discovery.Address{V4: netip.MustParseAddr("10.6.0.1"), V6: netip.MustParseAddr("fe80::1")}
	sample = message{lan.Member{ID: 7, BudgetBytes: 200e9}, 9, both, Port, 0}
)

func listener(own discovery.Address) (s *Station, heard *[]lan.Base, dropped *int) {
	heard, dropped = new([]lan.Base), new(int)
	s = New(Config{Interface: "eth0", Heard: func(b lan.Base, _ int) { *heard = append(*heard, b) }, Dropped: func() { *dropped++ }})
	s.address = own
	return s, heard, dropped
}

func TestABaseIsDialledInAFamilyThatBothHave(t *testing.T) {
	for want, own := range map[string]discovery.Address{"10.6.0.1:7441": {V4: both.V4.Next()}, "[fe80::1%eth0]:7441": {V6: both.V6.Next()}} {
		s, heard, _ := listener(own)
		s.hear(s.seal.Close(append(sample.encode(), "a later release's"...)), 0)
		if base := (lan.Base{Member: sample.Member, Run: 9, At: netip.MustParseAddrPort(want)}); len(*heard) != 1 || (*heard)[0] != base {
			t.Errorf("got %+v, want %+v", *heard, base)
		}
	}
}

func TestForgedAndMalformedAnnouncementsAreDroppedAndCounted(t *testing.T) {
	s, heard, dropped := listener(both)
	sound := s.seal.Close(sample.encode())
	bad := [][]byte{
		sample.encode(),
		discovery.NewSeal([32]byte{1}, purpose).Close(sample.encode()),
		discovery.NewSeal([32]byte{}, "another purpose").Close(sample.encode()),
		s.seal.Close(message{sample.Member, 9, discovery.Everyone, Port, 0}.encode()),
		s.seal.Close(message{sample.Member, 9, discovery.Address{}, Port, 0}.encode()),
		s.seal.Close(message{sample.Member, 9, both, 0, 0}.encode()),
	}
	for at := range sound {
		changed := append([]byte{}, sound...)
		changed[at] ^= 1
		bad = append(bad, changed, sound[:at])
	}
	for length := range sample.encode() {
		if length != len(sample.encode())-2 { // where that of 68afbae6 ends
			bad = append(bad, s.seal.Close(sample.encode()[:length]))
		}
	}
	for _, packet := range bad {
		s.hear(packet, 0)
	}
	if len(*heard) != 0 || *dropped != len(bad) {
		t.Errorf("of %d, it has dropped %d and taken %+v", len(bad), *dropped, *heard)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(sample.encode())
	f.Fuzz(func(t *testing.T, bytes []byte) {
		if m, ok := decode(bytes); ok {
			if again, ok := decode(m.encode()); !ok || again != m || m.BudgetBytes < 0 {
				t.Errorf("%+v becomes %+v", m, again)
			}
		}
	})
}

func TestAnAnnouncementMayLackItsCountOfRevokedKeys(t *testing.T) {
	counted := sample
	counted.revokedKeys = 3
	whole := counted.encode()
	for want, bytes := range map[message][]byte{counted: whole, sample: whole[:len(whole)-2]} {
		if got, ok := decode(bytes); !ok || got != want {
			t.Errorf("got %+v, %v, want %+v", got, ok, want)
		}
	}
}
